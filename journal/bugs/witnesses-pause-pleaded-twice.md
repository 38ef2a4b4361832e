# Relays answered twice for a pause of the witnesses

- **Found by** the simulator's seeds 13004466, 13006269 and 15000122.
- **How it showed.** All witnesses paused for ten seconds. Hostile relays then disputed their neighbours in two epochs running, and those sound relays took short rests alone.
- **Causes.** A relay took the pongs that had waited at the paused witnesses for a full line of its own, and so went on pleading for 64 rounds, in each new epoch.
  It also signed its setback again for any place that began within four rounds of it.
- **Fix.** A pong that ends a witness's own silence says nothing of the line, nor do those behind it. A relay that lost the witnesses while its cascade had no bad round pleads for no later place.
- **Guessed wrongly.** We meant never to sign again once a setback is spent. But a neighbour's tally outlasts an epoch, so after a real mishap that could rest two honest relays as a pair.
- **Tests.** `a_pause_of_all_witnesses_lets_no_false_dispute_rest_a_sound_relay_alone`, and the seeds, each of which also passed on 24 deals.
