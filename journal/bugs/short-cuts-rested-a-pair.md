# Two short cuts of a relay's line rested it with its neighbour

- **Found by** reading the rules for setbacks.
- **How it showed.** A cut of three quarters of a round loses a batch and its reminders. At the second in a term the neighbour disputed, and neither end pleaded.
- **Cause.** Such a cut can fall between two pings, so the relay never knew of it.
- **Fix.** A relay that knows of a failed link in this term pings twice a round. Only then can a single failure bring a dispute.
- **Test.** `a_relay_that_is_twice_cut_off_for_under_a_round_pleads_that`.
- **Cost.** Twice the pings from the five relays of a cascade in which a link has failed, until the draw.
