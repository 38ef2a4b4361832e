# One address shut a door to everybody

**Found by** a model tester of the public port, who held 1,800 unfinished requests. Two more budgets with the same fault were found by reading.

**Cause.** "Crowded" was one flag for the port, set at three quarters, while shedding began only at the whole. A round's collects and the places for early hellos were first come, first served.

**Fix.** A port is crowded only to the addresses that would have to hold less for it to have room. A crowd of single phones still crowds it for all. Early hellos wait in a fair queue,
and the last fifth of a round's collects is kept for addresses that have made none.

Our test of the collects still failed after that: the entry also counted junk against the door's share of answers. It now counts only those that find a packet.

**Cost.** A crowded port adds up its connections by address once in each step.

**Tests.** `a_port_that_one_address_has_crowded_is_crowded_only_to_that_address`, `one_address_cannot_use_up_a_doors_collects` and `one_address_cannot_use_up_the_places_of_early_hellos`.
