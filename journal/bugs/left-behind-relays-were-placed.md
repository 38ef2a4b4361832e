# Relays that could not read the directory were placed in it

**Found by** a model tester of the operator's tools.

**How it showed.** After `submit --leave-behind`, relays that lacked the new version kept their places, their sound neighbours rested, and in four runs of five no tip was stored for as long as it was watched.

**Cause.** A witness counted an offer whatever version came with it. The relay went on offering its last key, and an old offer stands while its key is listed.

**Fix.** A witness takes no offer from a relay that lacks the version in force, and a relay that knows it is outdated makes none. That alone would still place them in the first directory, whose reports come before the switch. So once only a draw can follow, a witness also leaves out those that lack a waiting charter's version. `submit` refuses a switch that would leave under five operators.

**Options.** Putting the version in the descriptor would let the builder decide, but changes a signed statement that 0.5.0's relays make. Leaving them out as soon as the charter waits would have a repair charge them as absent.

**Test.** `no_directory_lists_a_relay_that_can_not_read_it`.
