# A `rekey` from an old copy of `keys` lost the seat's share

**Found by** a model tester of the coalition's tools.

**How it showed.** `submit` refused the petition, and said to make a new one. That one took effect, at the addresses that the copy remembered, and the seat had no share of the seed's key.

**Cause.** `rekey` went only by its folder. The share had been sealed to an authority key that was made at random after the copy.

**Fix.** The refusal names the cause, and asks for an exported genesis in the folder. `rekey` goes on from the seat that this lists. Authority keys are now derived from the root key, their number and a random salt of 10 bits, so `stand-in` and `endorse` find the listed key again by trying each salt. A new authority is given the keys of every salt for each earlier number, and finds the one that opens its share.

**What the first fix missed.** It searched 16 bits, in `rekey` alone, and only for the listed key. A second model tester used a copy that had missed two changes, with the share sealed to the first. A second `rekey` with no exported genesis lost it too.

**Options.** No directory names a seat's earlier keys, and 0.5.0 would refuse an exported genesis that did. With no salt, two copies would make the same key for one number, so the thief of a folder that was never submitted could hold the seat. The salt leaves that one chance in 1,024.

**Cost.** An authority's `earlier.key` grows by 32 KiB for each change, up to 64 of them. It holds only numbers that can't be listed after its own. A key that an earlier release made can't be found. If the share is sealed to such a key, the seat still votes, and its status asks for `--renew-seed-key`.

**Tests.** `an_old_copy_of_a_seats_keys_rekeys_it_where_it_is_and_with_its_share`. `a_copy_that_has_missed_two_changes_of_keys_still_signs_stands_in_and_keeps_the_share` and `an_old_copy_that_is_told_of_no_later_keys_keeps_the_share_too` fail with the first fix.

A model tester of this fix found that `endorse` from an old copy still signed a charter with replaced keys, since it went by the folder alone. It now goes by the export too, as `rekey` does, and the same test shows it.
