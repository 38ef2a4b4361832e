# An exit doubled a burst of slices, and gave up on a sound mailbox

- **Found by** the simulator's drawn seed 45.
- **How it showed.** Verdicts named the link from an exit to a newsroom for two batches, 147 tries in all. Neither end had a fault at the time.
- **Cause.** The exit had just restarted, and was given 13 batches in 0.4 s. Its waits grew with a batch's own bytes, but not with those of the batches before it in the same line. So it took each queued slice for lost, and sent a copy to another replica. The copies halved the line, and the last two slices took 0.62 s where it waited about 0.6.
- **Wrong guess.** That this was [seed 220001309](carried-slices-filled-an-exits-line.md) again, since the verdict read the same. No witness had fetched anything before the exit gave up.
- **Fix.** A batch's waits also count the slices that were still awaited when it was posted. Those for a mailbox that is down don't count, or its silence would lengthen the wait for it.
- **Tests.** On the same deal of seed 45 the two slices now take 0.29 s, and no copy is sent. `an_exit_sends_no_second_copy_of_a_slice_that_waits_behind_a_burst_of_others` failed before the fix, as it did on three other deals.
- **Cost.** After a burst, an exit turns from a dead replica later, by the burst's time on a quarter of the least line. Step 6's limit still bounds that.
