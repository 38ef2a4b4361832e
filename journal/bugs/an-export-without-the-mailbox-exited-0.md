# An export that might lack a follow-up exited 0

**Found by** a model tester of the operators' tools.

**How it showed.** With two replicas down, `desk export` warned, and exited 0 without a stored follow-up.

**Cause.** Only `list` and `read` counted as commands that show tips.

**Fix.** `export` is one too. It writes what the desk has and exits 1, unless `--timeout 0` asked for just that.

**Test.** `test_an_export_that_may_lack_a_follow_up_is_written_and_exits_1`.
