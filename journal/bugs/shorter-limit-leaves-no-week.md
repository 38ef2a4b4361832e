# A shorter limit or a lifted hold left as little as a day

**Found by** a model tester of the newsroom.

**How it showed.** A thread that was near the new limit was erased at the next midnight.

**Cause.** Only threads that were already past the limit got a grace, and a grace was cut to the limit.

**Fix.** A grace is always seven days, and a shorter limit gives one to every thread.

**Test.** `a_thread_that_is_near_a_shorter_limit_or_a_lifted_holds_end_gets_a_whole_week`.

**Cost.** Shortening the limit rewrites every page, and a deletion can outlast the limit by a week.
