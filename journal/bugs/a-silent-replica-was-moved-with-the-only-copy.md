# A silent replica was moved away with a tip's only copy

- **Found by** a model tester of [an earlier fix](a-replica-was-ready-without-the-mail.md).
- **How it showed.** A tip was on two replicas. One lost its disk, and the other was stopped. `submit` moved the stopped one with no `--lost`, all three then said that they were ready, and the guide had the old folder erased.
- **Cause.** The emptied replica told the witnesses that it had caught up, having copied only the peer that answered.
- **What had failed.** Requiring both peers left no way to replace the second of two dead replicas. We had guessed that a replica must be told which peer is given up.
- **Fix.** It needn't be. It now requires both peers, and `--lost` may name the replica that leaves. To replace one that is gone strands nothing, so that needs no word from the others. It is not believed of a replica that is telling the witnesses that it has caught up. It was of any other, which was [mended later](a-running-replica-was-taken-for-lost.md).
- **The same mistake elsewhere.** A lone survivor that had restarted could never catch up, and had to be called lost itself. Three messages said to wait for a `ready` that could not come until the second replica was replaced.
- **Test.** `an_emptied_replica_has_not_caught_up_while_…`, `a_replica_that_is_called_lost_is_replaced_at_once_…` and `with_two_replicas_gone_the_first_new_one_says_not_to_wait_for_it`.
- **Another way,** from a model tester of the core. A replica that heard the witnesses and neither peer counted as caught up for ever, so that a lone survivor would. That is no longer needed: `a_replica_that_hears_the_witnesses_and_neither_peer_…`.
- **Cost.** Each of two dead replicas must now be named with `--lost` at its own move.
