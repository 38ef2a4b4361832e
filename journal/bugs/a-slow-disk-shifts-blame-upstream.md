# A slow disk shifts blame upstream

- **Found by** a model tester of the fixes for starved hosts.
- **How it showed.** Hop 3's syncs took a sixth of a round, and hop 4 was killed. Hop 2's notice came before hop 3's, so the sound link between them was cut too.
- **Cause.** A slow disk counts as hindrance, so hop 3 used its whole grace of ⅞ of a round. That left an eighth for its notice to reach hop 2. But the disk that earns the grace also delays the notice.
- **Fix.** Three times the relay's longest turn during the wait comes off the grace. A notice can be late by one turn before its watch starts, the one in which it falls due, and the one that looks again.
  The rule doesn't ask why a turn was long, so it covers a shortage of cores too.
- **Tests.** `a_hop_whose_disk_holds_its_notice_…`, which was an expected failure, and `a_hop_with_a_slow_disk_keeps_the_link_before_it_…`. For that one the simulated world's disks can now take time to sync.
- **Cost.** A hurried relay with long turns gives its neighbour less extra time, or none. An idle one, whose turns are a 16th of a round apart, gives 11/16 of a round and not ⅞.

| Hop 3's sync, in rounds | Simulated kills that cut the sound link, before | With the fix | If the disk is no hindrance |
| --- | --- | --- | --- |
| 1/12 | 14 of 16 | 0 of 4 | 0 of 3 |
| 1/8 | 16 of 16 | 0 of 4 | 0 of 3 |
| 1/6 | 16 of 16 | All | 3 of 3 |

On real processes with slowed syncs, hop 2 filed in all four runs at an eighth of a 4 s round, or a seventh or a sixth of a 2 s one, and with the fix in none of six.
At a sixth of a 4 s round, and at 0.22 of a 1 s one, it still filed in all four, once each. That had [a second cause](stalled-trails-make-a-notice-late.md).

## What we left out

- **A grace of half a round.** It would take as much from a relay whose line is full, which sends its notice on time and needs the grace.
- **No longer counting the disk.** Relays that share a starved host would cut sound links again with no fault at all, and the last column shows that it would gain nothing here.

## What remains

**A late verdict.** If a relay dies with the answers in hand and all the hops before it are hindered, they file from `r` + 8, a round apart. With syncs of a 24th of a round the entry's notice came at `r` + 12.2, and with slower ones at up to `r` + 17.8.
The packets have arrived by then. No hop can tell that case from answers that are slow at every hop. To be in time the exit would have to give up at `r` + 5, while [a starved host's](a-starved-host-cuts-more-links.md) journeys take 7 to 9 rounds.
That would trade a late verdict for a wrong one, so we did not try it. `a_relay_that_dies_with_the_answers_…` is expected to fail.
