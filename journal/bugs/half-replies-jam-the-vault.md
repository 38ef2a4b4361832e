# Several half-fetched replies filled the vault for good

**Found by** a model tester of the clients.

**How it showed.** With five long replies waiting, the vault was full and empty of messages.

**Cause.** Conversations are polled in turn, room was kept for one reply, and nothing ever dropped pieces.

**Fix.** When the vault fills, the pieces of a stalled reply or of the smallest are dropped, until one is left. That also frees a vault that is jammed already.

**Test.** `five_long_replies_all_arrive_though_the_vault_holds_only_three`.

**Cost.** Dropped pieces are fetched again. Fetching one reply at a time would have let one dead mailbox hold up the rest.
