# One address kept a restarted relay from fetching lost trails

**Found by** a model tester, as a lead. In our test, after one address had asked for 32 old trails, the relay fetched none for a witness.

**Cause.** The 32 fetches at a time were first come, first served, and the public and the witnesses shared them.

**Fix.** Past those, each witness has four of its own, and 16 more addresses one each. With nine witnesses that is 84 at most.

**Test.** `one_address_cannot_keep_a_relay_from_fetching_a_lost_trail_for_a_witness_or_another_address`.
