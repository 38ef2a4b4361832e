# Stopping a desk dated its last tip

- **Found by** a model tester of the operator's tools.
- **How it showed.** After Ctrl-C or SIGTERM, the `ctime` of two files gave the time of a tip from the last minute, to the second.
- **Cause.** Files' times are moved on each minute and on closing. `desk serve` heeded no signal, so its only way to stop was a kill.
- **Fix.** It takes the signals that servers and phones take, by the same code, and closes the desk before it exits.
- **Rejected.** Locking, as the page's button does. That waits up to 20 seconds for a mailbox that is away.
- **Test.** `no_file_says_when_a_server_that_was_stopped_last_wrote`.
- **Cost.** A stop waits for the write that is under way, and up to a second to send. It now exits with 0. A second Ctrl-C ends it at once.
