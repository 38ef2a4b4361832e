# A machine whose clocks stood still rested its neighbour

- **Found by** a model tester of the path, with SIGSTOP and a library that took the pause off the clocks.
- **How it showed.** After one pause of 7 s, a cascade carried nothing for eight rounds. The relay and its neighbour then rested as a pair. A longer pause cost nothing.
- **Cause.** The round clock stepped only when it was over two rounds behind. Less was made up at an eighth of a round in each round, so the relay's grants were late for ten. It saw a pause only as a gap between two of its own clocks, so it pleaded nothing.
- **Fix.** The clock steps once a majority of all seats put it over half a round behind, and only as far as they all bear out. That is twice what a sample can be out by. What it steps over counts as sleep.
- **Test.** `a_pause_in_which_the_clocks_stand_still_costs_nobody_a_lapse_or_a_rest`. The lab and the simulator have a new fault, `freeze`.
- **Cost.** None that we know of.
