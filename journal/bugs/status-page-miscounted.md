# The status page miscounted endings, seats and returns

**Found by** a model tester of the coalition's tools.

**How it showed.** It called a closed newsroom open, and stayed green with five of ten serving relays absent, or with two of four witnesses down and no epochs. With `witness_loops` at 0 it showed an outage while tips were stored.

**Cause.** It ignored closures, counted retired relays as present, counted authorities without their witnesses, and took the lack of its own loops' returns for a failure.

**Fix.** It counts serving relays, open newsrooms and whole seats. With no loops, a cascade is open unless it is closed or a hop is silent. A charter that turns the loops off tells its signers so.

**Test.** `a_closed_newsroom_is_no_outage_and_a_retired_relay_is_not_present`, `authorities_without_their_witnesses_make_no_quorum`, `a_lack_of_returns_is_an_outage_only_if_loops_were_sent`.
