# A restored desk's retention withdrew a recent reply

**Found by** a model tester of the clients, and again by one of the operators' tools.

**How it showed.** A tip came on day 0, and was answered on day 82, after the last backup. The desk was restored and used. On day 90 the reply left the mailbox, and the source's `read` exited 0 without it. A thread that was in Deleted in the backup lost its reply after a week.

**Cause.** Erasing a thread by time withdrew every letter to its source. The restored desk judged the thread's age without the lost desk's replies. An earlier fix had seen that, but only for as long as the desk was on trial.

**Fix.** Time withdraws only the desk's own letters. When someone deletes a thread, the desk notes which other letters wait then, since the question tells of them, and those go with the thread.

**Test.** `a_restored_desk_withdraws_the_lost_desks_reply_only_if_someone_has_deleted_its_thread_since`.
