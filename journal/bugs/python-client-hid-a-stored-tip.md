# The Python client reported a stored tip as a plain error

- **Found by** a model tester of the clients.
- **How it showed.** With a `--receipt` in a missing folder, `send` printed only the system's error. Whoever mended the path and ran it again sent the tip twice.
- **Cause.** The receipt and the conversation's file are written after the tip is stored, and their errors didn't say so.
- **Fix.** They do. Trying the path first would not cover a disk that fills meanwhile.
- **Test.** `test_a_tip_whose_receipt_cannot_be_written_is_said_to_be_stored`.
