# A desk that was used only by commands never found its moved replicas

**Found by** a model tester who reviewed the fix for moving replicas.

**How it showed.** After two moves by the guide, sources were told "stored" and `desk list` got no tip, however often it ran. It blamed the connection.

**Cause.** Only the test phone of `serve` fetched directories.

**Fix.** A command whose mailbox has not answered in 3 s asks the witnesses, beside its wait.

**What we rejected.** Starting that phone for a command. A desk takes it for a sign of being in use, so a backup that was only being tried would have replaced the newsroom's key.

**Test.** `move_the_mailbox`, in the guide's test on real processes.
