# A tally that filled in the next epoch rested two honest relays

- **Found by** the simulator, in fresh seed 220000003.
- **How it showed.** Hops 1 to 4 were cut off for 14 rounds. Thirteen rounds after traffic was whole again, the exit disputed hop 4, and both rested.
- **Cause.** The exit counts a missing round eight rounds later, and waits six more. By then a repair had kept the five together. It signed its dispute for the present round, and hop 4's setback counts only for the epoch that it troubled.
- **Fix.** If a tally's last bad round was in an earlier epoch, the dispute is for that round. Whatever answers for that epoch then answers the dispute, and an obstructor that has answered for nothing still rests.
- **Test.** `an_outage_of_four_hops_rests_no_exit_that_disputes_it_in_the_next_epoch`, which failed for every length from 12 to 16 rounds, and the seed.
- **Cost.** None known.
