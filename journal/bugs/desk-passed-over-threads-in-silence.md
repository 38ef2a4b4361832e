# The desk passed over threads in silence, or took more than it said

**Found by** a model tester of the desk.

**How it showed.** Hold skipped a thread that a colleague had just deleted. A shorter limit deleted a thread that its page said it had left alone. `--for-good --with-copies` skipped the copies in Deleted, and exited 0.

**Cause.** A change returned no count. The page's answer saved the limit by a call that planned its deletion afresh. Copies were sought only outside Deleted.

**Fix.** The page says how many threads it left out. The confirmed list and the limit are one act, and a thread that is left alone gets its week. A deleted thread's copies are sought in Deleted. `delete` exits 1 if it keeps a held thread, as another tester saw that it didn't.

**Cost.** None.

**Test.** `a_hold_that_passes_over_a_thread_which_a_colleague_has_deleted_says_so`, `a_confirmed_shorter_limit_leaves_alone_a_thread_that_has_changed_since_the_question`, `test_identical_junk_is_one_line_and_goes_together_but_for_a_thread_with_notes`.
