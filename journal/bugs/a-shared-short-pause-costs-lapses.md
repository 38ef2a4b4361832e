# A short pause that three relays share costs each a lapse

- **Found by** a model tester of the path, on real processes.
- **How it showed.** Three relays of 18 were paused together for 2.7 rounds. Each lost its place and a free lapse, where one alone loses nothing.
- **Cause.** Witnesses find relays that fall silent together gone after a round and a half, so that all the rest carry within four rounds of a site's failure. The repair charges each as absent.
- **Fix.** None yet. A repair that carries within four rounds needs its reports two rounds into the silence, and nothing tells a stalled host from a failed one by then. Waiting for three rounds would break that bound, which a fault test holds. Charging nobody would let a twentieth of the relays break their cascades for free, as often as they liked, and would need a new version of the rules. Raising the least number from three would only hide the case.
- **Test.** `a_pause_of_under_three_rounds_costs_nothing_though_three_relays_share_it` is expected to fail.
- **Cost.** None.
