# A kill or a lock split an erasure

**Found by** a model tester of the desk.

**How it showed.** After a kill the thread was gone, but its reply was delivered, a restore brought its tip back, and the log lacked it. Erasing an unopened tip and locking also left it to come back at a restore.

**Cause.** Threads, log and what was owed were written in turn. A lock waited only for letters, and an erasure travels in a note.

**Fix.** They are one step. See [the design](../one-commit-for-the-desk.md). The withdrawal of other copies' letters is stored too, so it no longer needs the mailbox at that moment. A lock waits for the note.

**Cost.** A lock after an erasure waits for two replicas, up to 20 s.

**Test.** `an_erasure_is_logged_withdraws_its_replies_and_outlasts_a_restore_or_is_refused`, `a_lock_waits_until_the_mailbox_has_the_erasure_of_a_tip_that_nobody_opened`.
