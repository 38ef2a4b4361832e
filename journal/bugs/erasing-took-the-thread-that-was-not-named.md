# Erasing by id took another thread of that source

**Found by** a model tester of the desk.

**How it showed.** A thread was deleted, and its source wrote again. `delete --for-good` with the new thread's id erased the old one and its notes, and exited 0. Run again after an erasure, it took a follow-up that nobody had read.

**Cause.** The new thread takes over the id, and the command always preferred the deleted one, which was the cure for [the opposite mistake](erase-takes-an-unseen-tip.md). It knew a follow-up only as the second tip in one thread.

**Fix.** It takes the deleted thread only if the command itself has just fetched the new one. Otherwise it erases nothing, and gives both ids. A follow-up is any tip but the first that its source's phone wrote.

**Rejected.** Preferring the new thread once it has been read: a colleague may have read it, while the caller still means the one that they saw in Deleted. Giving the new thread a new id: scripts that keep a source's id would lose the conversation.

**Cost.** Erasing the newer thread takes two commands.

**Test.** `an_id_that_has_passed_to_a_newer_thread_erases_the_deleted_one_only_if_nobody_can_have_seen_both`, `a_command_erases_no_unread_follow_up_that_has_opened_a_thread_of_its_own`.
