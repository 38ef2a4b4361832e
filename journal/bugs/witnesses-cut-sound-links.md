# Witnesses cut sound links

**After a freeze of every server.** The batches in flight miss their limits and are lost, and each loss was a cut. The verdict is true and stays. But a witness that itself stood still for over three rounds
while the step was owed now passes no cut up. If only some witnesses were frozen, the others do. A hostile seat can too, which costs one reordering at the next draw.
Test: `a_freeze_of_every_server_cuts_no_link_though_a_batch_is_in_flight`.

**Long after an entry died.** siege-small.toml cut a link for a batch that had come back at least 100 rounds earlier. Mates keep the entry's return for 32 rounds, and a witness has its own record only if it had a loop in the batch.
Anyone could ask about such a batch once its entry was dead, and the witnesses then found step 10 missing. They now sign no `Seen` for that step after `r` + 24. The verdict stays "arrived".
Our first test passed without the cure, because its witnesses had loops in every batch. Test: `an_old_batch_is_not_taken_for_lost_because_its_entry_has_since_died`.
