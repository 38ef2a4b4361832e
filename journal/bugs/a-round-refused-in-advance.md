# An entry on an empty disk refused a round in advance

- **Found by** the simulator's seed 16001030.
- **How it showed.** A relay ran on an empty disk for half a round, and then on its own again. Three rounds later it opened its new cascade, and those phones got a verdict that it had no key.
- **Cause.** An entry without its key refused the first round of its epoch at once, even if that had yet to begin. A refusal can't be taken back.
- **Fix.** For an epoch that has not begun it signs a drain, as every other hop does.
- **Tests.** `an_entry_that_is_briefly_on_an_empty_disk_refuses_no_round_in_advance`, and the seed.
