# An acknowledgement went down a dead connection

- **Found by** a model reviewer, from reading the code.
- **How it showed.** When two servers call each other at once, each sends on its own connection. If the receiver's went silent, the sender never heard that its batch had come, and after three rounds dropped its long messages.
- **Cause.** `Got` went once, on the receiver's first connection, whose loss the sender doesn't notice.
- **Fix.** It goes on each main connection with that peer, so also on the one whose loss makes the sender start over.
- **Test.** `a_batch_is_acknowledged_though_the_receivers_own_connection_has_gone_silent`.
- **Cost.** Up to three more frames of 32 bytes for each 512 KiB.
