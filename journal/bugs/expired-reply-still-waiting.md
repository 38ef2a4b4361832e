# An expired reply was said to wait

**Found by** a model tester of the newsroom.

**How it showed.** After 40 days the mailbox had dropped a reply, and the desk still said "waiting for the source".

**Cause.** Only a tip that named a reply could change its state.

**Fix.** A reply is called expired once its day's era has, unless the ledger shows that it has gone again since. A tip that names it still makes it seen.

**Test.** `a_reply_is_said_to_wait_for_as_long_as_the_mailbox_has_it_and_no_longer`.
