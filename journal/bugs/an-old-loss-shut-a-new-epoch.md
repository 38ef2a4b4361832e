# An old loss shut a new epoch, and rested two honest relays

- **Found by** a random search over pairs of faults in the simulator, in one run of 650.
- **How it showed.** Hop 3 was cut off for 11 rounds while the seats were away. Five rounds after it was back, a repair for another cascade began an epoch. Its first round was closed, and hops 2 and 3 then rested as a pair.
- **Cause.** The notice for a lost batch shut the link for 16 rounds, in any epoch. A setback reaches only those that begin within four. So a tally had a bad round in an epoch for which nobody pleaded.
- **Fix.** A loss shuts no epoch that begins four rounds or more after it.
- **Test.** `a_batch_that_was_lost_in_an_outage_shuts_no_epoch_that_begins_well_after_it`.
- **Cost.** A dropper that such an epoch leaves beside the same neighbour can lose two more batches.
