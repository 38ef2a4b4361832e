# A restored desk's retention withdrew a recent reply

**Found by** a model tester of the clients, and again by one of the operators' tools.

**How it showed.** A tip came on day 0, and was answered on day 82, after the last backup. The desk was restored and used. On day 90 the reply left the mailbox, and the source's `read` exited 0 without it. A thread that was in Deleted in the backup lost its reply after a week.

**Cause.** Erasing a thread by time withdrew every letter to its source. The restored desk judged the thread's age without the lost desk's replies. An earlier fix had seen that, but only for as long as the desk was on trial.

**Fix.** Time withdraws only the desk's own letters. When someone deletes a thread, the desk notes the round, and other copies' replies from before it go with the thread.

**First try.** It noted the letters themselves. A model tester of the fix deleted a thread while the mailbox was away, when the desk knows of none, and the reply was never withdrawn. `a_deletion_while_the_mailbox_is_away_…` shows that.

**Test.** `a_restored_desk_withdraws_the_lost_desks_reply_only_if_someone_has_deleted_its_thread_since`.
