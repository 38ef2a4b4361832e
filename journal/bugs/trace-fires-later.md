# A trace asked for offline was made much later

**Found by** a model tester of the clients.

**How it showed.** The press was never answered. After a deletion and a lock, the phone made the visible request when a network next appeared. The command also ignored `--timeout`.

**Cause.** Traces waited for a clock without limit, and nothing withdrew them.

**Fix.** A phone that is not connected refuses. A lock, a deletion or a new passphrase withdraws traces, and the command keeps to its time.

**Test.** `a_trace_is_refused_with_no_connection_and_ends_at_a_lock`.
