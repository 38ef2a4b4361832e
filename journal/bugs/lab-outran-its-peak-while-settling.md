# On too few cores, a run collapsed while it settled

- **Found by** a developer, with `tests/audit/mixed.toml` on three busy cores. `small.toml` did the same on four.
- **How it showed.** After the load, nothing more was accepted, and the run ended with replies "confirmed and never shown". They were in their mailboxes, and their phones never got a slot through.
- **Cause.** The lab's own. While it settles it gives busy phones extra slots, up to the scenario's peak in each round. It began that count again whenever a slot was of another round than the last. Starved phones find their paths slow and call early, so rounds interleave, and they offered over twice the peak for good.
- **Fix.** Each round has its own count.
- **Test.** `the_slots_of_interleaved_rounds_share_no_count`. In one run on three busy cores, `mixed.toml` then recovered and showed every message.
- **Cost.** None.
