# A command at a full desk never timed out

**Found by** a model tester of the desk.

**How it showed.** `list --timeout 8` had printed nothing after 80 s.

**Cause.** The desk is never idle while it can't save a tip, and each period's routine table counted as progress.

**Fix.** A table's pages count only until the desk first owes none, and fetching doesn't count while the disk fails.

**Wrong guesses.** Counting pages whenever a table was owed passed the tester's case, which had no letters. With any, each routine table looks owed while it is on its way. That was first blamed on each period's pool.

**Cost.** None.

**Test.** `test_a_command_at_a_desk_that_cannot_store_a_tip_gives_up_after_its_timeout`.
