# A finished backup was also logged as begun

**Found by** a model tester of the desk, as a suspicion.

**How it showed.** Two `desk backup` commands at once both succeeded, and the log also said that one had only begun. So did one that ran through midnight.

**Cause.** The desk remembered one unfinished backup. A second, or a new day, wrote it into the log for good.

**Fix.** It remembers each one until the end of the next day.

**Test.** `backups_that_overlap_or_run_through_midnight_are_logged_only_as_made`.

**Cost.** None.
