# A trace waited out each silent server

- **Found by** seed 9921575, `directory-liars`, and runs on real processes whose proofs came after 16 to 29 rounds.
- **Cause.** A trace asked one server at a time, and gave each two rounds or two seconds, whichever is longer. With the simulator's rounds of 0.3 s that is 6.7 rounds.
  A print showed traces that began 3.4 rounds after their batch, met two silent servers, and ended at 16.7.
- **Fix.** After half a round of silence the next server is asked too. The first keeps its call, since a trail may wait a round at a busy relay, and its gateway passes on nothing until it has it all.
  The second look at a failed slice, at 10.5, waits a quarter.
- **Load.** A pass makes no more requests than before, but makes them sooner. A trail that takes over half a round to begin is now asked of a second relay. Each relay still gives public trails an eighth of the least line.
- **Not chosen.** Shorter turns would never let a long trail through a busy relay. Asking everyone at once costs five relays a trail each, every time.
- **Left.** `directory-liars` had been dealt anew by the time we looked, so its 14 rounds are put down to this by the same pattern in a print. A hostile gateway that sends a few bytes and then stops still costs a whole turn. We have not repeated the real runs.
- **Tests.** `each_silent_server_costs_a_trace_half_a_round_…` and `a_trace_brings_its_proof_in_time`, whose second deal took 16 rounds and now takes 10.
