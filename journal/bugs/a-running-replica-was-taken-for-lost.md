# A running replica was taken for lost

- **Found by** a model developer, reading [an earlier fix](a-silent-replica-was-moved-with-the-only-copy.md).
- **How it showed.** With two replicas stopped, `submit --lost` with the survivor's address moved the survivor.
- **Cause.** Only `caught_up` could disprove `--lost`, and a lone survivor never says that.
- **Fix.** A replica is lost only if it is named and the witnesses don't hear it. They already list whom they hear, on 0.5.0 too. Any other replica leaves only if one that has caught up stays, so naming both peers no longer moves the survivor either.
- **What it would have broken.** A thief with a replica's key could then keep it listed by running it. So `--stolen` is always believed.
- **Tests.** `two_dead_replicas_are_replaced_and_their_survivor_is_not_taken_for_lost`, which failed first, and `a_running_replica_is_given_up_only_if_it_is_called_stolen`.
- **Cost.** With all three silent, the one that leaves must be named too.
