# An emptied replica counted towards a quorum before it had copied its peers

- **How it showed.** A tip and a reply were stored on two replicas. One lost its disk and the other was down. `desk list` and `source read` both exited 0 without them.
- **Cause.** Any two replicas hold all confirmed mail only if neither has lost any. A replica knew that it had yet to copy a silent peer, but told only its operator.
- **Fix.** Every listing names the replica's loss. After the loss of a disk it is part of no quorum until it has copied both peers, so phones get no answer and the desk doesn't settle.
  A table that is found damaged now counts as such a loss. This replaced the wait for both peers' tables in [an earlier fix](an-emptied-peer-hid-a-stored-reply.md).
- **Tried first.** One kind of loss for everything. Two replicas whose disks had been unreadable for some rounds then stayed out while the third was down, and `two_replicas_answer_within_a_round_of_their_failing_disks_recovery` failed.
  A pool that can't be read hides no reply, so that loss only keeps the desk from calling its tips complete.
- **Rejected.** Going on storing, and marking each answer as doubtful. That needs a new answer in every client and in the phone's diary, and the replica that lost nothing must mark its own too.
- **Cost.** One lost disk and one replica that is down now stop a mailbox, where it used to take tips. A new mailbox needs all three replicas once.
- **Left.** A replica on an old disk answers until the witnesses' warning reaches it, which takes a round trip once its links are up.
- **Tests.** `no_mail_is_called_complete_while_its_only_copy_is_on_a_replica_that_is_down`, `an_emptied_replica_helps_to_confirm_no_tip_and_no_reply_…`, `a_replica_that_loses_a_pool_as_it_runs_…` and `a_desk_says_that_an_emptied_replica_waits_for_one_that_is_down`.
