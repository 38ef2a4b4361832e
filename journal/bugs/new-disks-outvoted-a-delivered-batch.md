# Relays with new disks outvoted a delivered batch

- **Found by** a model tester of the core, on real processes. The fix for hidden batches had brought it in, so no release has it.
- **How it showed.** After a batch's lists had expired, three of its relays got new disks. Shown the entry's receipt, witnesses then signed that the batch was lost at its first link.
- **Cause.** A relay that answered and showed no step counted as a voice against those that showed one. A new disk answers just so.
- **Fix.** Only a denial counts. A relay gives one if its ledger has one process's receipts from before that round and after it, and none there that another server handed back.
- **What we got wrong.** A second model tester broke the first fix in two ways. A new disk that fetched two old receipts had such a pair, so a file now marks those volumes. And when no relay showed a later step, one empty answer was enough, as it was in 0.5.0. That now takes a denial, a relay's notice or refusal, or answers from all four later hops.
- **Left.** If all four have new disks, and the entry is off or has one too, the first link is still named. That is just how a hidden batch looks. Receipts that 0.5.0 fetched have no mark.
- **Tests.** `nor_does_one_whose_other_relays_have_had_new_or_older_disks_since`, the two after it, and their twin `an_entry_cannot_hide_an_old_batch_by_signing_that_it_came_back`.
- **Cost.** An entry that hid a batch for two hours, and shows a false return for it, is named only if two others deny it. Relays of 0.5.0 don't. Nor does one that restarted just then, or signed nothing on one side of it in that volume of 256 rounds.
- **Weighed, and not built.** To believe any return, as 0.5.0 did, would let every such entry escape.
