# A backlog of pings looked like a cut

- **Found by** a model tester of the path, in seed 44301722.
- **How it showed.** Sound relays rested alone after four of nine seats had paused.
- **Cause.** Traced on 0.5.0, a witness woke to more pings from each relay than the 32 that it answers in a round. It dropped the rest of that round's, and its next pong said that it had missed the relay for 335 ms, which was over a round. Each relay then pleaded that it had been cut off.
- **Fix.** A ping that goes unanswered still counts as heard.
- **Test.** `witnesses_that_wake_to_a_backlog_of_pings_tell_no_relay_that_it_was_cut_off`, and the seed.
- **Cost.** None.
