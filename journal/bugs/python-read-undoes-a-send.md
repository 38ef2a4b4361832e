# The Python client's `read` put the tip counter back

**Found by** a model tester of the clients.

**How it showed.** A follow-up sent during `read --wait` shared its number with the next, which the desk then showed first. A blank tip was sent too.

**Cause.** Each command saved the whole file as it had loaded it.

**Fix.** Each changes only its own fields, under a lock, and a tip's number is saved before it leaves.

**Test.** `test_a_read_that_ends_leaves_what_a_send_stored_meanwhile`.
