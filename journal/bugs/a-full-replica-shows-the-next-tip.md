# A replica with a full disk showed when the next tip came

- **Found by** a model tester of [the fix for hidden replies](full-replica-hides-a-reply.md), which caused it.
- **How it showed.** It answered every slice of cover, and none once a tip was stored. So an exit learnt when one record came, each time that a disk filled.
- **Cause.** After a failed write it caught up, and a pass with nothing to fetch needs no write.
- **Fix.** It answers nothing while its last write has failed, which cover brings about just as a tip does. It tries a write once a round, where it waited 16 rounds for a checkpoint.
- **Tests.** `a_replica_with_a_full_disk_answers_alike_before_and_after_a_tip` and `replicas_that_all_had_full_disks_answer_within_two_rounds_of_having_room`.
- **Cost.** Such a replica calls itself not ready, and exits move on to the next.
