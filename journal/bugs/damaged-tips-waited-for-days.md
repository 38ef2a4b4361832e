# A tip that every replica found damaged waited for days

**Found by** a model tester who read [the fix for lost disks](tips-lost-with-the-replicas-disks.md).

**How it showed.** Every copy of a confirmed tip rotted while the desk was away. It arrived only when its phone sent it again unasked, after 5 to 10 days.

**Cause.** A replica passed over the damage, and told its desk only of an empty disk.

**Fix.** It reports damage as it does an empty disk, whether it finds that at a start or at a read. Hostile replicas gain nothing, since they could make the same report before, and [its bounds](feigned-losses-resent-tips.md) stand.

A tester of that fix found three holes. Damage in the last checkpoint passed for a torn write, a missing file for an empty one, and old damage was reported at every start, which used up the desk's three cards.
So each write carries a count of the records held, in bytes that were unused, and a start reports a loss if it finds fewer than the last write did.

**Cost.** A change of key whenever two replicas report a loss within a card's month, even of different records.

**What is left.** From a checkpoint until the next write, under a round on a running network, there is no count, and a start goes by signs of damage. The count leaves out the era that expires next.

**Tests.** `a_tip_that_every_replica_finds_damaged_goes_again_once_the_desk_is_back`, `so_does_one_whose_file_has_gone_without_a_sign` and `old_damage_brings_no_new_card_at_later_starts`.
