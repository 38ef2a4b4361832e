# A served desk listed without fetching

**Found by** a model tester of the newsroom, and one of known limits.

**How it showed.** `list` exited 0 without a stored tip, and said nothing while no replica answered.

**Cause.** The desk was idle if it had once listed everything.

**Fix.** A command waits for two listings that began after it did. Without them `list` and `read` exit 1.

**Test.** `a_desk_that_is_asked_is_idle_only_once_it_has_the_tips_that_were_stored_by_then` and `a_desk_whose_replicas_have_gone_silent_is_not_idle`.
