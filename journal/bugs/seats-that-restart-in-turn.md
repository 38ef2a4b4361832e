# No epoch is agreed while four seats restart in turn

**Found by** the simulator, in seed 91000571.

**How it showed.** Every three rounds, one seat of four restarted both its servers. The old epoch ran on for as long as that lasted.

**Cause.** We traced every seat's state in each round. A seat that restarts alone votes again at once, because all three peers have recovered. Here a second was put back in the same round, so neither had three such peers, and both listened
for eight rounds for a later directory. From then on, each restart found a peer that was still listening.

**Tried first.** We let a seat stop listening once more peers have recovered than a quorum can spare, which is two of four. Any later document has one of them among its signers.

**Why it lost.** That one may be the liar. `two_seats_of_four_that_restart_together_listen_though_both_peers_say_that_they_are_sure` puts two seats back beside a liar and a seat that was cut off, and shows them the later directory in the seventh round.
With the shorter rule it gets two documents for one epoch, and with today's it gets one. Until that round, the two seats see just what they see at the start of the stall, so any rule that lets them vote sooner allows the fork.

**A wrong guess.** We took that for proof that the whole stall must stay. It covers only the first eight rounds. What kept the stall going were two needless rules:

| Rule | Now | Why that is as safe |
| --- | --- | --- |
| A peer's word was forgotten when it restarted, so all three had to be done at one moment | Each peer's word counts until our own next start | Its later greetings might as well have been lost, and safety never rests on a message arriving |
| A peer was done only once it could vote freely, which in a begun agreement takes a quorum | It tells its peers as soon as it has stopped listening | The later stages are about votes, and learn nothing of a later directory |

**Result.** With the first change alone, the seed's epoch still ran over by 34 rounds. With both, it ends four rounds late. No message changed its form, and 0.5.0 reads the flag for the same purpose.

**Tests.** `seats_that_restart_in_turn_keep_none_of_each_other_listening` fails without either change. `epochs_go_on_while_one_authority_after_another_restarts` now passes, unchanged.

**What is left.** Two seats of four that start together, and of which neither then runs for eight rounds, never get past the wait. The fork above shows why: `two_seats_of_four_that_never_run_for_eight_rounds_agree_on_nothing`.

## The other waits after a start

| Limit | A way out | Why not |
| --- | --- | --- |
| Documents stop after a restart with no seat to spare | [Eight of them](../vote-recovery.md) | That entry proves that each allows a fork, or only moves the wait |
| New keys sit out until the draw | A mark in their folder that they have never voted | The folder is copied from the offline computer, and copying it again brings the mark back. An operator's word at each start would be a new command that forks the network if it is wrong, to save one term's repairs with no seat to spare |
| A locked epoch starts in the past | Take newer reports | Some seat may have decided on the old ones |
| Seats that are put back with all who knew better sign an epoch again | A command for restoring, which waits for the operator | It would cover only those who use it, and a snapshot of a volume doesn't. `seats_that_are_put_back_with_everyone_who_knew_better_make_no_second_document` now shows the limit |
