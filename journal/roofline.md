# What a line of 250 Mbit/s and 80 ms allows

Worked out before the siege was rebuilt, to see which bottleneck to attack and when to stop. A round is 4 s. The
line carries 31.25 MB/s each way, and a connection costs it 4,000 bytes each way, as in `siege-fifth.toml`.

## Packets a second in one cascade

A cascade must carry 2,000 a second at the spike while all are open, and 3,400 with five of twelve closed.

| Limit | One entry takes every connection | Five doors, with decoys and a sealed link |
| --- | --- | --- |
| Bytes out of the busiest relay, a packet | 4,339 + 4,000 | 4,800 + 800 |
| So, by bytes | 3,750 | 5,580 |
| The same if each packet is first refused once | 2,280 | 4,850 |
| By connections, at 5,000 a second a host | 5,000 | 25,000 |
| By one core | 12,100 (82 µs) | 22,000 (45 µs, a guess) |

The third row is the collapse. A refusal comes after the upload, so it costs an entry's line 6,400 bytes inwards of
the 7,300 that a carried packet does. Once five cascades are closed, the open ones are at their limit with no
retries at all, and each retry takes capacity from them. Cores are never the limit.

## The least wait

A mix holds a whole batch before it sends any. So after the close, a batch crosses five lines out and five back,
one after another.

| Step | 8,000 packets | 2,700, and 400 decoys on average |
| --- | --- | --- |
| Five crossings out, at 2,330 bytes a packet | 2.98 s | 1.16 s |
| Five back, at 660 | 0.84 | 0.33 |
| Twelve delays of 40 ms | 0.48 | 0.48 |
| Sorting, trees, syncs and sealing. Peeling overlaps the crossing | 0.17 | 0.07 |
| The trip | 4.47 s, or 1.12 rounds | 2.04 s, or 0.51 |
| From the earliest slot to the close | 0.8 | 0.5, with three batches a round |
| **The slowest healthy wait** | **1.9 rounds** | **1.0** |
| The same with 60% of the line to itself | 2.6 | 1.3 |

A packet whose batch stalls must also notice (0.6 rounds outlasts a pause of 2 s), reach another close (0.1 to 0.6),
and make the trip again. That is 2.0 to 2.9 rounds with small batches, and over 4 with large ones.

So a p99 of 2.5 needs small batches, and under about 2% of the packets in batches that stall. The siege's hostile
and killed relays stall about 1.4%, if each gets one batch for each time that it is placed and no more.

## What TCP takes from that

The line holds 2.5 MB in flight. A connection that has been idle for 0.3 s starts again from ten segments, and
needs 8 round trips to fill it: 0.64 s, on a crossing of 0.23. Five connections save two of those. So the transport can
cost more than the bytes do, and has to be measured with real delay.
