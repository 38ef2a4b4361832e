# A replica that had missed a reply went by a peer that had just lost its disk

- **Found by** a model tester's reading of [the fix for hidden replies](full-replica-hides-a-reply.md), and shown in a simulated newsroom.
- **How it showed.** One replica was cut off while the other two stored a reply. One of those then started on an empty disk. The first compared itself with that one, found nothing missing, and said that no reply waited.
- **Cause.** One pass over any peer made a replica current.
- **Fix.** The first pass over a peer that has gone back to copying doesn't count. The next follows in half a round, and the third replica is asked every quarter.
- **Test.** `a_replica_that_missed_a_reply_does_not_go_by_a_peer_that_has_just_lost_its_disk`.
- **What failed.** We first waited until the peer had caught up. That kept the last two replicas silent for three more rounds whenever one of them had just restarted.
- **Left.** If the third is out of reach as well, the only copy is, and the two that answer can't know of it. The reply comes when the third does.
