# The Python client's `read --wait` hid a saved reply

- **Found by** a model tester of the clients.
- **How it showed.** One `read` saved a reply and failed before printing it. The next `read --wait` printed nothing until its timeout.
- **Cause.** It waited for more replies than the file had, printed or not.
- **Fix.** It waits until one is unprinted.
- **Test.** `test_a_wait_ends_for_a_reply_that_a_failed_read_has_saved`, which fails without the fix.
- **Cost.** None.
