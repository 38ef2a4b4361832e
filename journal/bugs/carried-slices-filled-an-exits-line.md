# Witnesses that carried failed slices filled the exit's line

- **Found by** a sweep of fresh seeds, in 220001309.
- **How it showed.** While a newsroom stored nothing, an exit also gave up on two sound witnesses' mailboxes, and verdicts named those links.
- **Cause.** Witnesses fetched the newsroom's failed slices, of 0.5 MB each, at 1.5 to 2.4 MB a second from an exit whose line carries 1.9. Its short slices for those witnesses were then up to six seconds late, or never came. Their budget followed the largest batch and not the line, and counted each slice at the average of all mailboxes.
- **Wrong guess.** We suspected a change to the disputes' tallies, after which the seed began to fail. The trace shows no part for it.
- **Fix.** Witnesses share a quarter of `least_line` for each exit, and count a slice's real size once it has come.
- **Tests.** The kept seed 220001309, which failed before the fix. `witnesses_that_carry_failed_slices_leave_the_exit_most_of_its_line` measures the share: 75% of the line without the fix, and 20% with it. As first written it had too little load, and passed at 11% without the fix.
- **Cost.** On a thin, busy line fewer failed slices are carried or demanded. Their packets have verdicts, and phones send them again.
