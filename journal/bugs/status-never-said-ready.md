# `status` never called a replica ready

**Found by** a model tester of the operator's tools. The guide to moving a replica, and two refusals, say to wait for that word before erasing the old one.

**Cause.** Only `--json` had it, and the test of a move read that.

**Fix.** A replica's status has a row that says `ready` or `not serving yet`.

**Test.** The coalition's test of a move now waits for the printed word too.
