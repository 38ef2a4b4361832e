# Suspended witnesses stopped tips for eight times their pause

**Found by** a model tester of the core. Three witnesses of four woke 40 rounds behind, and every relay slewed back to meet them.

**Cause.** A locked witness followed its wall clock by 500 parts in a million, and ignored the relays' time.

**Fix.** A witness whose wall clock is over a round ahead listens to the placed relays, and steps as far as both bear out. Neither moves it alone.

**Test.** `a_suspended_witness_steps_as_far_as_most_relays_and_its_wall_clock_both_bear_out`.
