# Saving stalled batches' trails makes the next notice late

- **Found by** a model tester of the fixes for starved hosts, as what [the first fix](a-slow-disk-shifts-blame-upstream.md) left.
- **How it showed.** Hop 3's syncs took a sixth of a round, and hop 4 was killed. Hop 3's first five notices came in time. The sixth came after hop 2's, so the sound link between them was cut too.
- **Cause.** Each stalled batch cost five syncs, three of them for its trail. The relay wrote that while it waited for the next batch's receipt, and its awake clock leaves out such stalls. So a round of patience took over two.
- **Fix.** A stalled batch's trail is not written while the next hop owes a receipt, unless the batch is about to be let go. A call writes one trail at most, and before it looks at its waits, so no notice leaves behind one.
- **Cost.** Behind a dead relay those trails reach the disk some rounds later, and at worst in the batch's 16th. A crash in between leaves what one during the wait always did: the receipt is in the ledger, and the lists are fetched from a neighbour.
- **Test.** `a_hop_whose_disk_is_never_idle_keeps_the_link_before_it_when_the_next_relay_dies`, which was an expected failure, and now has six cases.

| Simulated kills, of 12, that cut the sound link, if a sync takes | 1/7 of a round | 1/6 | 1/5 |
| --- | --- | --- | --- |
| Before | 0 | 12 | 12 |
| Trails wait, and are then written together | 12 | 12 | 12 |
| One a call, which may be the call that files a notice | 12 | 12 | 12 |
| One a call and before the waits, but by the batch's ninth round | 0 | 12 | 12 |
| The fix | 0 | 0 | 0 |

On real processes, with syncs of a sixth of a 4 s round, hop 2 filed in both runs before the fix and in neither after.

At a quarter of a round the relay can't carry a batch a round, and a link is named with no relay killed. That is the known issue of a saturated disk.

## What we got wrong

We had taken the awake clock for the cause, and concluded that no fix was safe. The writes that stopped it were the relay's own choice.

At first the entry put its trails off too. A second tester crashed it behind a dead hop, and it lost four batches' lists, which no neighbour had. It now writes them as before: `an_entry_keeps_the_lists_of_batches_that_stall_behind_it`.
