# `doctor` gave its own version for the running server's

**Found by** a model tester of the operator's tools.

**How it showed.** With the new program installed and the old one still running, it said to upgrade, and exited 0.

**Cause.** A server didn't say which release it was.

**Fix.** It announces that beside its process id, and `doctor` fails with "restart it" if the two differ.

**Test.** `a_server_that_was_not_restarted_after_an_upgrade_fails_the_check_of_its_version`.
