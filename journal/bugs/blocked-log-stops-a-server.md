# A log that nobody read froze its server

**Found by** a model tester who tried other projects' kinds of bug.

**How it showed.** Once the pipe of its standard error was full, the next line stopped a relay, and so its cascade.

**Cause.** Lines were written on the node's one thread.

**Fix.** A thread of its own writes them, and past 1,024 waiting lines new ones are dropped.

**Test.** `a_server_whose_log_is_blocked_goes_on_serving`.

**Cost.** A server that is killed may lose its last lines.
