# A replica with a full disk shows when the next tip comes

- **Found by** a model tester of [the fix for hidden replies](full-replica-hides-a-reply.md), which caused it.
- **How it showed.** It answered every slice of cover, and none once a tip was stored. So an exit learns when one record came, each time that a disk fills.
- **Cause.** After a failed write it catches up, and a pass with nothing to fetch needs no write.
- **Not fixed.** It should answer nothing while its last write has failed. Then three replicas that all had no room would wait up to 16 rounds for their next probe, so the probe must come sooner too. The earlier fix stays, since a reply that never arrives is worse.
- **Test.** `a_replica_with_a_full_disk_answers_alike_before_and_after_a_tip`, expected to fail.
