# An export that was cut short exited 0

**Found by** a model tester of the desk.

**How it showed.** A ZIP that lost its last 20 bytes to a full disk didn't open, and the command said nothing.

**Cause.** Standard output keeps what follows the last line feed until the program exits, and then ignores an error.

**Fix.** The one place that prints the desk's results flushes them.

**Cost.** None.

**Test.** `test_an_export_that_loses_only_its_last_byte_fails`.
