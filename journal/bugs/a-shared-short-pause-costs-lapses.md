# A short pause that three relays shared cost each a lapse

- **Found by** a model tester of the path, on real processes.
- **How it showed.** Three relays of 18 were paused together for 2.7 rounds. Each lost its place and a free lapse, where one alone loses nothing.
- **Cause.** Witnesses found relays that fell silent together gone after a round and a half, so that all the rest carry within four rounds of a site's failure. The repair charged each as absent.
- **Fix.** A witness already called each late relay, to see whether its host refuses. The driver now also says when the host has taken the connection. Such a relay is no part of a mass failure, and gets the same three rounds as one that is silent alone.
- **Tests.** `a_pause_of_under_three_rounds_costs_nothing_though_three_relays_share_it`, and for the driver `a_host_confirms_a_call_that_its_server_never_reads_and_none_that_it_refuses`. The test of four rounds is unchanged.
- **Cost.** Relays that hang together on running hosts are left out about two rounds later. So are those of a partition in the lab, which cuts them off within their processes. The simulator hides the host of a relay that is cut off or frozen.
- **Wrong guess.** We first wrote that nothing tells a pause from a failure so early. The kernel of a paused process still completes a handshake.

## Hosts that freeze whole

If the kernels stop too, for over a round and a half (6 s), three relays still lose a lapse each. `nor_do_hosts_that_freeze_together_for_under_three` is expected to fail, and its twin shows that 2 s and 5.9 s cost nothing.
Until they wake, such hosts send exactly what failed ones do. A repair that carries within four rounds must be reported before the third is over. So one of three things must give:

| Give up | What follows |
| --- | --- |
| The repair within four rounds | After every site's failure, its cascades stay closed for about two rounds more. A fault test forbids that |
| The charge, or give it back to a relay that returns soon | A twentieth of the relays can hide for two rounds and have a repair for nothing, as often as they like. [An enemy with free damage](../fishing.md) holds whole cascades five times as often as chance |
| **The free pause, for frozen hosts** | Each uses one of its three free lapses. None is suspended or rests for it |

We built the first two, and ran them in the simulator. Each makes the expected failure pass.

| Change | Test | Before | After |
| --- | --- | --- | --- |
| Silent relays are never gone early | Cascades that carry four rounds after five relays of 50 are cut off, at three moments | 9 of 9 | 5 of 9 |
| A repair charges no absence that three or more share | Three relays of 20 hide for 2.7 rounds, eight times in 38 | 3 repairs, 6 lapses, and all three rest | 16 repairs, no lapse, and nobody rests |

No finer rule can do better. Until they wake, frozen hosts send what failed ones do, and hostile relays can send exactly what frozen ones do.
