# A wrong date erased every receipt

**Found by** a model tester of the servers.

**How it showed.** The whole network started 40 days ahead, and within seconds every relay had erased its ledger.

**Cause.** Relays expired statements and lists by their working round.

**Fix.** They expire by the confirmed time, which stands still for a day after a great leap, as mailboxes and witnesses do.

**Test.** `a_network_that_starts_forty_days_ahead_keeps_its_receipts`.
