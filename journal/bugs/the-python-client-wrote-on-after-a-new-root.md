# The Python client went on with a key that a desk's thief had

- **Found by** a model reviewer, in [an earlier entry](stolen-threads-outlived-a-new-root.md).
- **How it showed.** By reading: after a new root key, the old desk's thief could read the new desk's replies to that conversation.
- **Cause.** The client has no secret beyond the conversation's key, and did not note the root.
- **Fix.** It notes the root at the first sending, and refuses to send under another. A file of 0.5.0 has none, and takes the present one.
- **Cost.** The source must begin a new conversation.
- **Test.** `test_a_conversation_does_not_go_on_under_another_root`.
