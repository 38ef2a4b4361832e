# Getting 70 MB across a link without blaming anyone

## The problem

In the siege ([overload.md](overload.md)) batches reached 32,000 packets, sound links were cut, and 37 sound relays
were suspended. We found these causes by reading the code. We reproduced only the cut.

| Cause | Change |
| --- | --- |
| The wait for a receipt began when a batch was queued | It starts again while the peer acknowledges pieces, within a bound that grows with the batch (`820c525`) |
| Receipts and pings queued behind a whole batch, on one TCP window | Pieces take four side connections (`235a9c0`) |
| An exit sent every slice to the next replica after a quarter of a round, delivered or not | That wait also starts when the slices have gone |
| A reminder could bring a second copy of a batch that was still on its way | The driver drops an equal message |
| Witnesses were sent batches that had already crossed | They get the next hop's receipt |
| One batch queued for nine witnesses counted nine times, which closed links | Equal messages count once |
| The entry forgot a batch before the last link's receipt came, and took time in line for slowness | `0bed6f9`, `089e469` |

## Options

| Option | Why, or why not |
| --- | --- |
| More patience for a larger batch, and nothing else | Not built. A relay that ignored a full batch would keep its link for four rounds. Hops further upstream do wait this way, since they can't see the link |
| Pieces as protocol messages | Not built. Witnesses, mailboxes and every adversary would have to assemble them, and it gives no extra streams |
| Pieces in the driver, which tells the machine that they move | Chosen. The simulator doesn't model it, so tests feed those inputs in by hand |

A hop peels pieces as they come (`aa664c0`), and uses the results only if their digests are the list that its
neighbour signed. So a fault in the driver's pieces can't become a false receipt.

## Runs

One cascade in the lab, with 4 s rounds and shared connections, in the dev profile. A throwaway proxy gave each link
an 80 ms round trip, 37 MB/s a stream, and a total for each server. It has no slow start and no loss, so it shows that
the streams add up, and not what real TCP gives. The machine's load was 70 to 150, and nodes often waited a second for
a core. Each row is one run.

| Code | MB/s | Offered a round | Result |
| --- | --- | --- | --- |
| Before (`abb40e4`) | 25 | 30,000 | A link was cut at the second batch. Two runs and the tests shared eight cores |
| Pieces and timers | 25 | 30,000 | Beside that run: the first cut came at the thirteenth batch. We didn't find its cause |
| Pieces and timers | 100 | 28,000 | All confirmed. Waits of 2.72 rounds at the median, and 3.47 at p99 |
| Peeling early too | 100 | 28,000 | All confirmed. 2.29 and 2.66 |
| Three later runs | 100 | 28,000 | All confirmed and no link cut, but p99 was 7 to 8. The phones were short of CPU, and packets took further tries |
| No limit from the entry | 20 | 28,000 | No cut in 84 s, with seven batches out. Phones stopped waiting and began to complain |
| The entry's limit, counting time in line | 21 | 28,000 | No cut. Batches fell to 9,300 and crept back |
| The entry's limit, without it | 21 | 16,000 | No cut. Batches dipped to 9,700 and settled at 13,800 |

The row with no limit was a mistake: the lab had set `max_batch` from the load, so the floor was the whole batch.
It is why the entry still aims at 60% of a round, although a slower hop no longer cuts a link.

With batches of 8,000 and no proxy, side by side, a middle relay took 19.3 µs a packet against 18.6 before. In an
earlier pair, which peeled each piece alone, it took 25.2 against 24.3. Peeling in runs of 512 didn't close that gap.

## Memory

| Batches | Middle relay, MiB | Largest relay |
| --- | --- | --- |
| 8,000 | | 129 (114 before) |
| Up to 32,000, 100 MB/s | 332 to 339 | 512 |
| 28,000, 20 MB/s, seven out | 473 to 499 | 706 |

A batch is dropped once the hop after the next has signed for it, and a stalled one waits on the disk. We expected
to save a whole batch by building the output in the input's memory (`10f5000`). It lowered one run's peak after the first
batch by a quarter, and made no clear difference later. The next batch is by then arriving and being peeled.
Not assembling a batch that is peeled early would save one copy. We haven't built that.

## A host that loses power

`three-sites` named sound links just after hosts lost power. Such a host closes nothing, so its peers wrote into dead
connections, even after it had called anew. Two driver tests show the loss through a proxy, and fail without the fix.
We had no logs of the failed runs, so we don't know that this was their cause.
