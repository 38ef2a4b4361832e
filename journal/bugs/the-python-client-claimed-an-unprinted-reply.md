# The Python client told the desk that an unprinted reply had been seen

- **Found by** a model tester of the clients.
- **How it showed.** A `read` timed out after it had saved a question. The source's next message then stood at the desk as its answer.
- **Cause.** A tip named every saved reply as seen.
- **Fix.** The file lists the replies that have yet to be printed, and a tip names none of them.
- **Test.** `test_a_tip_names_no_reply_that_has_not_been_printed`.
- **Cost.** One more save, when `read` prints something new.
