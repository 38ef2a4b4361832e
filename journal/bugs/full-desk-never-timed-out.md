# A command at a full desk never timed out

**Found by** a model tester of the desk.

**How it showed.** `list --timeout 8` had printed nothing after 80 s.

**Cause.** The desk is never idle while it can't save a tip, and each period's routine table counted as progress.

**Fix.** A table's pages count only while the mailbox lacks something that is in it. That passed the tester's case, but not a test on a network with cover traffic, where each period's pool counted too. So fetching is no progress while the disk fails.

**Cost.** None.

**Test.** `test_a_command_at_a_desk_that_cannot_store_a_tip_gives_up_after_its_timeout`.
