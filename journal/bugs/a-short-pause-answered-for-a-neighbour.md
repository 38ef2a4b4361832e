# A short pause answered for a neighbour's outage

- **Found by** a model developer, while tracing [another bug](an-old-loss-shut-a-new-epoch.md).
- **How it showed.** Hop 4 paused for a round. Six rounds later the exit was cut off for ten, while no repair could be agreed. Hop 4 rested alone.
- **Cause.** It pleaded the pause at once, and a setback answers for any dispute for 32 rounds. So it signed none against the exit, and hop 3 disputed it.
- **Fix.** A pause of up to three rounds is one free spell, so the relay keeps it as an excuse. It pleads it only if it is shown a dispute that the pause can have caused.
- **Wrong guess.** We thought that even a short pause would need authorities to weigh two setbacks, and so a new version of the protocol.
- **What failed.** At first it also pleaded when its link lost a batch of that time. If all five had paused, the one beside a dropper then pleaded alone and could not dispute, and the hop above disputed it. `hops_that_were_all_paused_still_dispute_the_nearest_first` showed that.
- **Tests.** `a_relay_that_has_just_paused_does_not_rest_for_a_neighbour_that_no_repair_takes_out` and `a_false_dispute_costs_its_signer_after_its_neighbours_short_pause`. Both were expected failures.
- **Cost.** For 32 rounds after such a pause, witnesses hold a dispute with that relay back for three rounds, unless it is shown it.

## Longer pauses and broken lines

Those are still pleaded at once, so a relay that had been cut off for two rounds rested in the same way.

- **Fix.** From version 3, authorities let no setback answer for its own signer's dispute over a later batch. So the relay signs one when its link loses such a batch, or is late twice. A cheat gains nothing, since it could as well not plead.
- **What failed.** Allowing disputes for a full tally too. A mishap's notices keep a cascade shut for up to 16 rounds, so relays that had paused together disputed each other, with no setback left to answer. `but_hops_that_paused_together_dispute_nobody_for_the_aftermath` shows that. And without leave to renew its dispute, the relay was disputed from above if the seats stayed away for 17 rounds.
- **Tests.** `from_version_3_a_relay_that_was_just_cut_off_does_not_rest_for_its_neighbours_outage`, and `and_a_neighbour_that_ignores_its_batches_then_rests_with_it`. Both fail without the fix.
- **What is left.** Earlier versions must compute what 0.5.0 does, so `nor_does_one_that_has_just_been_cut_off` is expected to fail on version 1. On any version, a neighbour that only withholds its grants can still have such a relay rest alone, which is among the limits.
