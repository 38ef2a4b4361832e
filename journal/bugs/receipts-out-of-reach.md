# Receipts that were kept for 30 days could not be had after two hours

**Found by** two model testers, of the servers and of clients' records.

**How it showed.** Hops 2 to 5 declined to show a receipt that was on their disks. After 16 more documents `source trace` got no verdict either.

**Cause.** The public's `Statements` read only the trail. Witnesses served only the directories that they held in memory, and a phone asked only witnesses for a verdict.

**Fix.** `Statements` falls back on the ledger, witnesses serve old directories from their archives, and a trace also asks the entry.

**Test.** `every_hop_shows_its_receipt_after_the_lists_have_gone` and `a_trace_still_finds_its_batchs_verdict_twenty_documents_later`.
