# A tip that every replica found damaged waited for days

**Found by** a model tester who read [the fix for lost disks](tips-lost-with-the-replicas-disks.md).

**How it showed.** Every copy of a confirmed tip rotted while the desk was away. It arrived only when its phone sent it again unasked, after 5 to 10 days.

**Cause.** A replica passed over the damage, and told its desk only of an empty disk.

**Fix.** It reports damage as it does an empty disk, whether it finds that at a start or at a read. Hostile replicas gain nothing, since they could make the same report before, and [its bounds](feigned-losses-resent-tips.md) stand.

**Cost.** A change of key whenever two replicas report damage within a card's month, even to different records. Damaged bytes stay until their era expires, so each start until then reports them again.

**Test.** `a_tip_that_every_replica_finds_damaged_goes_again_once_the_desk_is_back`.
