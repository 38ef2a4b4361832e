# A tip that never left was called stored, and a deleted one left

- **Found by** a model tester of the clients.
- **How it showed.** After a `delete` that a full disk refused, the conversation came back with its unsent tip shown as stored. After a kill during `delete`, the conversation was gone, and 9 of 12 phones then sent its tip.
- **Cause.** The vault takes an envelope for stored if the outbox has taken it, no longer has it, and did not drop it. A withdrawal removed it with no note of a drop. So it had to be written after the vault, which left the second window, and a failed write of the vault let it through all the same. Reading found a third way: a tip that a crash had kept out of the outbox shared its ticket with the next one.
- **Fix.** Whatever takes a tip out of the outbox unfinished, or finds that it never came in, notes that in the outbox's state. A withdrawal can therefore go to the disk first, and no change to the vault is written until it has. A vault that never learns of the deletion seals the tip again.
- **Also weighed.** A list of finished envelopes would be direct evidence. But a locked phone finishes 300 blanks a day, and the state's page holds a few dozen.
- **Cost.** A new passphrase, or deleting a tip that is leaving, takes two beats: up to six seconds. Each write of the whole vault has a write of the outbox's state before it.
- **Test.** `a_kill_at_any_write_of_a_deletion_leaves_both_the_conversation_and_its_tip_or_neither`, `a_tip_whose_deletion_the_disk_refused_is_sent_and_not_taken_for_stored` and `a_tip_that_a_crash_kept_out_of_the_outbox_is_not_taken_for_its_next_sealing`.
