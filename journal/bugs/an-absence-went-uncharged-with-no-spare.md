# With no spare, an absence ended in a rest

- **Found by** a model tester of the path, on ten relays.
- **How it showed.** A relay's first crash brought a rest, where the guide promises a free lapse. A relay that had paused for one round rested for its neighbour's later crash.
- **Cause.** Only a repair charges an absence, and seats asked for none that gained no cascade. The dead relay's cascade stood until its mates' tallies filled, and their disputes fell on whoever had a setback. An entry that restarted signed no drain, so nothing settled the dispute against it. Two of the simulator's three sizes of network have spares, and its checker excuses a rest after any fault of the relay's own.
- **Fix.** A placed relay's absence is worth a repair, if any cascade is left. An entry owns to a restart as the other hops do, which also gets a new address of its listed.
- **Test.** `a_first_crash_is_a_free_lapse_though_there_is_no_spare` and `a_relay_that_has_just_paused_does_not_rest_for_its_neighbours_crash`.
- **Cost.** With no spare, an outage of over three rounds makes two documents, and the cascade opens with the second, a few rounds after the relay is back. An entry's quick restart with no batch out used to cost no lapse.
