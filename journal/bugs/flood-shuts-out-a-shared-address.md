# A flood at a door shut out phones that share an address

**Found by** a model reviewer of loosened tests, who saw that one address may now take all of a batch's spare room. That alone costs no phone its place, and stays, since an address may be a whole carrier.
But a new test showed that such a carrier did suffer: beside a flood, 8 of its 20 phones were turned away.

**Cause.** A door ran ahead of its pace only for an address's first phone. The rest raced the flood for each place.

**Fix.** It also runs half as far ahead for any address that has had under half as many places as the heaviest. All 20 get in.

**Cost.** A flood from two addresses can for a time take that half. The other half is still kept for new addresses.

**What is left.** A flood from more addresses than there are places looks like a crowd of phones, and gets a crowd's share. Phones are anonymous, so nothing tells them apart.

**Test.** `a_flood_from_one_address_does_not_shut_out_the_phones_that_share_another`.
