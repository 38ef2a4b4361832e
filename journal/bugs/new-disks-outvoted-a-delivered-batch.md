# Relays with new disks outvoted a delivered batch

- **Found by** a model tester of the core, on real processes. The fix for hidden batches had brought it in, so no release has it.
- **How it showed.** After a batch's lists had expired, three of its relays got new disks. Shown the entry's receipt, witnesses then signed that the batch was lost at its first link.
- **Cause.** A relay that answered and showed no step counted as a voice against those that showed one. A new disk answers just so.
- **Fix.** Only a denial counts. A relay gives one if its ledger has one process's receipts from before that round and after it, and none there that another server handed back.
- **What we got wrong.** A second model tester broke the first fix in two ways. A new disk that fetched two old receipts had such a pair, so a file now marks those volumes. And when no relay showed a later step, one empty answer was enough, as it was in 0.5.0. That now takes a denial, a relay's notice or refusal, or answers from all four later hops.
- **Four new disks.** If the entry was off or had one too, their four empty answers still named the first link. We took that for just how a hidden batch looks, but a relay can tell that its ledger is younger than the batch. It now says so with `Unrecorded`, and one of the four must have older records. A cheat gains nothing, since it could always stay silent. `nor_does_one_whose_five_relays_all_have_new_disks` failed before, and `a_hidden_batch_gets_its_verdict_while_one_later_hop_keeps_its_disk` is its twin. The cost is that a batch which was hidden for two hours gets no verdict if all four later hops have new disks, or had never carried one and have restarted.
- **Left.** Relays and witnesses of 0.5.0 don't know that word, and receipts that 0.5.0 fetched have no mark. A disk that is put back to before the batch is the very disk of a relay that was off from the copy until the restore. If the entry and all four others show nothing, and one of those has such a disk, the first link is named. To refuse that verdict would also refuse it to every batch that was hidden from relays which can't deny it. `an_old_batch_names_no_link_though_all_five_relays_are_put_back_to_before_it` is expected to fail.
- **Tests.** `nor_does_one_whose_other_relays_have_had_new_or_older_disks_since`, the two after it, and their twin `an_entry_cannot_hide_an_old_batch_by_signing_that_it_came_back`.
- **Cost.** An entry that hid a batch for two hours, and shows a false return for it, is named only if two others deny it. Relays of 0.5.0 don't. Nor does one that restarted just then, or signed nothing on one side of it in that volume of 256 rounds.
- **Weighed, and not built.** To believe any return, as 0.5.0 did, would let every such entry escape.
