# A newsroom's stolen root key could not be replaced

**Found by** a model that compared the guides. The journalists' gave readmission as the remedy, but the name was taken, and sources went on writing to the thief.

**Cause.** No change took a mailbox from its root key.

**Fix.** A succession, signed by a quorum, puts a new root and new replicas in the old entry's place. Phones know a newsroom by its mailbox, so to them it is a change of reading key.
Key rings also had to forget a card whose signer no longer owns the mailbox: they kept the highest serial, which a thief could have made the highest there is.

We first meant to withdraw the old entry. That would have cut off every source's conversation, and every reader of the list would have needed a case for it.

**Tests.** `a_quorum_can_give_a_newsroom_a_new_root_key_and_nobody_can_replay_that`, and the last step of the guide's test on real processes, where an old phone's follow-up reaches the new desk.

**Cost.** The new desk starts with no threads, and replies that waited in the old mailbox are lost.

**Still open.** The shares of the seed's key are never renewed. That needs a dealing among live authorities, with complaints and agreement on the dealers, and a commitment in each document.
`shares_that_were_stolen_before_every_seat_changed_its_keys_foretell_no_seed` is expected to fail.
