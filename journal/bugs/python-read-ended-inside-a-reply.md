# The Python client's `read` could end well in the middle of a reply

- **Found by** a model tester of the clients, by reading. It was not shown on real replicas: the test supplies the mailbox's second answer.
- **Cause.** It took `Nothing` for the end though it held pieces of a reply, as [the program once did](read-ends-early.md).
- **Fix.** It exits 1, and says to read again.
- **Test.** `test_a_read_fails_if_the_rest_of_a_reply_does_not_come`.
