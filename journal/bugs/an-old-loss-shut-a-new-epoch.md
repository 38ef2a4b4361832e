# An old loss shut a new epoch, and rested two honest relays

- **Found by** a random search over pairs of faults in the simulator, in one run of 650.
- **How it showed.** Hop 3 was cut off for 11 rounds while the seats were away. Five rounds after it was back, a repair for another cascade began an epoch. Its first round was closed, and hops 2 and 3 then rested as a pair.
- **Cause.** The notice for a lost batch shut the link for 16 rounds, in any epoch. A setback reaches only those that begin within four. So a tally had a bad round in an epoch for which nobody pleaded.
- **Fix.** A loss shuts no epoch that begins four rounds or more after it.
- **Test.** `a_batch_that_was_lost_in_an_outage_shuts_no_epoch_that_begins_well_after_it`.
- **Cost.** A dropper that such an epoch leaves beside the same neighbour can lose two more batches.

## What is left

A relay that has paused for a round signs no dispute for 32 more, since its own setback would answer for it. If its neighbour is then cut off for eight rounds while no repair can be agreed, the hop before disputes it, and it rests alone.
Letting it dispute would rest it all the same, since each end that pleads does. To rest only the end with the later setback would change what authorities compute, and so needs a new version of the protocol. We did not try that.
`a_relay_that_has_just_paused_does_not_rest_for_a_neighbour_that_no_repair_takes_out` is expected to fail.
