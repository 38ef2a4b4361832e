# Ending one read erased a reply that another had saved

- **Found by** a model tester of the clients.
- **How it showed.** The Python client's `read --wait` was suspended, a second read saved a reply, and the first was then interrupted. The file had no reply.
- **Cause.** A read wrote back the lists that it had loaded at its start.
- **Fix.** It adds the letters that it has fetched to the file as that is now.
- **Cost.** None.
- **Test.** `test_a_read_that_ends_leaves_the_reply_that_another_saved_meanwhile`.
