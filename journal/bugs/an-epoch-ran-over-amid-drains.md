# An epoch ran over after two seats had come back amid drains

- **Found by** a model tester of the path's fixes, in 1 of 255 simulated scenarios.
- **How it showed.** Two authorities of four were down for 23 rounds, while the ten relays froze, paused and drained in turn. The epoch ended 26 rounds late, which is just past the checker's deadline.
- **Cause.** Seats that start together listen for eight rounds, and then need over half of the placed relays to bear their directory out. Only a ping of the last three rounds counted. The seats started at 71 s. Three of the five placed relays pinged until 75.3 s, when their drains ended. At 79 s the listening was over and those pings were too old, so the seats waited until the relays were back, at 83.4 s.
- **Fix.** A relay's last ping counts for six rounds. For a seat that has listened for eight, it then came after the start. The other two cover the age of its witness's greeting, and a silence of that witness which counts as listening.
- **Why it makes no fork easier.** A relay that shows no later directory after the start has been put back, never had that directory, or lies. It would have borne the seats out by staying up. One that learns better says so in its next ping, which replaces the last.
- **What stays.** If most placed relays say nothing in those six rounds, the seats wait for them, [on purpose](restored-relays-cut-the-listening-short.md). The checker doesn't excuse that wait.
- **Tests.** `relays_that_stop_while_restarted_seats_listen_have_borne_them_out` stops the relays itself, and so depends on no deal. It failed before the fix, as did `an_epoch_ends_in_time_once_two_seats_…`. `but_not_those_that_have_said_nothing_…` is its twin.
- **A wrong guess.** That the checker allowed too little for the listening. Its twelve rounds are enough.
- **Cost.** None known.
