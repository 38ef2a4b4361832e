# The Python client's read waited for a mailbox that had ended

- **Found by** a model tester of the clients, on real programs.
- **How it showed.** `read` sent cover until its timeout, blamed the network, and printed none of the saved replies.
- **Cause.** It waited for the mailbox to become usable, and never asked whether it had ended.
- **Fix.** Once the directory says so, it stops looking and prints what it has. With `--wait` and nothing new, it says that the newsroom has closed.
- **Test.** `test_a_read_ends_at_once_and_a_wait_says_why_…`, which fails without the fix. It fakes the directory.
- **Cost.** None.
