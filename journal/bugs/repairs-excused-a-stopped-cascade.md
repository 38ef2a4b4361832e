# Repairs elsewhere excused a cascade that had stopped

- **Found by** the test of five obstructors, on a deal that put two of them side by side. They held their places for four rounds longer than the tally allows.
- **Cause.** Each new epoch excused its first five rounds, and each hop forgot the rounds that it had yet to judge: two at the entry and nine at the exit. Repairs now come every few rounds in a siege, so colluders could have kept a cascade closed throughout.
- **Fix.** While the same five stay together, no round is forgotten. A new epoch excuses only a cascade that was carrying when it began.
- **Test.** `repairs_every_few_rounds_excuse_only_the_start_of_a_long_stop`.
- **The fix's own bug.** If a network's first epoch began in round 9, its exits also counted the rounds before that, and disputed honest neighbours. The test of `witnesses_only` showed it on six deals of eight.
