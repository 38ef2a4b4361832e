# A short pause answered for a neighbour's outage

- **Found by** a model developer, while tracing [another bug](an-old-loss-shut-a-new-epoch.md).
- **How it showed.** Hop 4 paused for a round. Six rounds later the exit was cut off for ten, while no repair could be agreed. Hop 4 rested alone.
- **Cause.** It pleaded the pause at once, and a setback answers for any dispute for 32 rounds. So it signed none against the exit, and hop 3 disputed it.
- **Fix.** A pause of up to three rounds is one free spell, so the relay keeps it as an excuse. It pleads it only if it is shown a dispute that the pause can have caused.
- **Wrong guess.** We thought that authorities would have to weigh two setbacks, which needs a new version of the protocol.
- **What failed.** At first it also pleaded when its link lost a batch of that time. If all five had paused, the one beside a dropper then pleaded alone and could not dispute, and the hop above disputed it. `hops_that_were_all_paused_still_dispute_the_nearest_first` showed that.
- **Tests.** `a_relay_that_has_just_paused_does_not_rest_for_a_neighbour_that_no_repair_takes_out` and `a_false_dispute_costs_its_signer_after_its_neighbours_short_pause`. Both were expected failures.
- **Cost.** For 32 rounds after such a pause, witnesses hold a dispute with that relay back for three rounds, unless it is shown it.

## What is left

A longer pause, or a broken line, is still pleaded at once. Such a relay can still answer for a neighbour's later fault, if no repair has spent its setback. We have that from reading.
Authorities could let no setback answer for its own signer's later dispute. That needs a new version, and we did not build it.
