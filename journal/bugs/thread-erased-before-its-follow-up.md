# A thread was erased while its follow-up waited

**Found by** a model tester of the newsroom.

**How it showed.** A source wrote near the limit while the desk was locked. The next unlock erased the thread and its notes, and then fetched the tip.

**Cause.** Retention ran as soon as two replicas had told the time.

**Fix.** It goes by the time that two replicas gave with listings whose every tip has been handed over.

**Test.** `a_follow_up_that_waits_at_the_mailbox_keeps_its_thread_from_being_erased`.

**Cost.** Nothing is erased while the mailbox is away.
