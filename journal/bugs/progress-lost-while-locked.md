# What happened while the vault was locked was lost

**Found by** a model tester of the clients.

**How it showed.** A tip that was stored after the lock showed as queued after a stop, and later as failed. It had no receipts either.

**Cause.** A locked phone can't change its vault, and dropped its events.

**Fix.** The vault has a postscript, which a locked phone seals under a key that opens nothing else. The next unlock enters it.

**Test.** `what_happens_while_the_vault_is_locked_outlasts_a_stop`.

**Cost.** Every phone's vault is 32 KiB longer. Someone who copies a locked phone's disk twice while a tip is leaving sees it change; the writes' times and sizes are the same as ever.
