# The Python client counted a refused text as a message

- **Found by** a model tester of the clients.
- **How it showed.** After 70,000 bytes had been refused, `read --all` listed a message that was never sent.
- **Cause.** A tip's number is saved before anything leaves, and no refusal gave it back.
- **Fix.** A tip that was never sealed gives its number back, whatever refused it.
- **Cost.** None.
- **Test.** `test_a_refused_text_is_not_counted_as_a_message`.
