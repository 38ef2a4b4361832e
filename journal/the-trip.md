# Where a healthy trip's time goes

On lines of 250 Mbit/s and 80 ms, version 0.4.0's slots waited 2.2 rounds at the median of the spike, and 2.66 at the 99th percentile. The aim is 1.6.

## The roofline

A lane brings 8,000 packets a round at the spike, which go in three parts. With 40 newsrooms each hop adds 205 packets of noise to each. The line carries 30.1 MB/s of payload.

| | Three parts | One batch |
| --- | --- | --- |
| Five crossings out, of 4.6 MB or 13 | 0.77 s | 2.15 s |
| The last part's wait behind the others | 0.31 | |
| Five and a half crossings back, of 2.0 MB or 5.6 | 0.37 | 1.02 |
| Twelve delays of 40 ms, and two more while a mailbox copies its slice | 0.56 | 0.56 |
| Ten steps of sorting, hashing and syncing | 0.15 | 0.30 |
| The trip | 2.16 s, or 0.54 rounds | 4.03 s, or 1.01 |
| From the first slot to the close | 0.85 | 0.85 |
| **The slowest healthy wait** | **1.39** | **1.86** |

## Measured

One cascade, at 667 packets a second and then 2,000. Each column is a typical round of one run, from `trips.jsonl`, in milliseconds from the close. Real processes had four cores and the lab's lines.
They ran with 10 newsrooms, and so with a quarter of the noise, since 40 took more than those cores had.

| Reached | Simulated: one batch | The last of three | Real: one batch | The last of three |
| --- | --- | --- | --- | --- |
| Hop 2 | 590 | 600 | 560 | 540 |
| The exit | 2,410 | 1,480 | 2,240 | 1,210 |
| The last mailbox | 3,070 | 1,770 | 3,030 | 1,450 |
| The exit again | 3,370 | 1,940 | 3,400 | 1,610 |
| The entry again | 4,590 | 2,560 | 4,400 | 2,120 |
| The round's p99 wait, in rounds | 2.11 | **1.53** | 2.06 | **1.42** |

With parts, the wait is within a tenth of its roofline. So the gap was the rounds that went in one batch.

| What we suspected | What we found |
| --- | --- |
| Parts begin late | Yes: after nine rounds of the spike. It is now one |
| Doors' traffic goes ahead of batches | About 50 ms on the first link. We left it |
| TCP starts slowly after a pause | No. With BBR, real crossings take what simulated ones do |
| Cold links | A process's first round takes 0.6 s more when simulated, and 1.0 s on real lines. Two thirds of that is between the exit and the mailboxes, whose way back nothing warms. A spare relay sent no padding when it was placed again, and now goes by its door's load. We did not measure that by itself |
| Parts close together | Closing them in turn would save up to 0.4 rounds. Either a part holds whoever came first, which splits cohorts, or each group's slots crowd just before its close. We built neither |

### On separate machines

`siege-fifth-hosts.toml` ran once on 87 machines. In the spike's first eight rounds, with its pauses and a late forwarder, the median slot waited 1.5 to 1.7 rounds after the first. No round's p99 was under 2.0. **So the aim is missed there.**

The median last part reached the exit after 1.7 s, and the way back took 0.7 s, both near the figures above. But the mailboxes took 1.2 s in place of 0.4, and finished with most cascades at the same instant. All 120 replicas shared two hosts, and all
slices come at once, so we take that for those hosts' cores. We have not run it with more. A lane that moves while its cascade is closed is not foreseen either, so such rounds had three parts of up to 6,000.

## Dividing sooner

An entry went by the least load of its last eight rounds. It now goes by the round that is running, and a new entry by its own door.

| In the first ten rounds of the spike, simulated | Rounds with a p99 over 2 | Median batch |
| --- | --- | --- |
| The least of eight | 9 | 7,998 |
| The least of two, in an earlier run | 3 | |
| The running round | 1 | 2,681 |

**The spike's first round still waits 2.1.** A packet is built for its part, so the entry must choose before it sees that round. If the spike's first eight rounds are taken together, their p99 is therefore
about 2.0, and misses the aim. Holding the first hellos until the doors had counted them would cost every phone its upload without a hello. Raising the parts in mid-round would split cohorts by arrival.

On real processes the count at three quarters of a round came out too low, and a lane of 8,000 has little to spare over three parts of 2,600. Four of nine rounds had two parts, in a run that was short of CPU. With
a longer allowance for uploads, and small dips ignored, the next run had none.

**The cost** is in crowds. In the spike, 95% of packets were in batches of 2,570 or more. When the load falls by two thirds, one round has parts of 900, as it did before. What is new is that a flood cuts a crowd
into three after one round, where it needed eight. Cutting it into six still needs eight. In the anonymity suite, ten linked pieces then leave 325 suspects in place of 977.

## Relays that are slow on purpose

`siege-small` with 9 dawdlers, 6 chokers, 5 limpers and 5 skimmers in place of its stallers, and room for three lanes, was simulated once, before rides. It confirmed 97.7%, with a p99 of 4.8 rounds.

| Cause | Slots that waited over 2.5 rounds |
| --- | --- |
| Dawdlers | 3.8% |
| Never accepted | 1.7% |
| The kill of 30 relays | 0.4% |
| All others | 0.1% |

Only two pairs had rested by 540 s. A slow round is one point however slow it is, a dispute takes 24 to 48, and a draw every 50 rounds empties the tally. There is no rule yet. Two were weighed, and neither was built:

- **Points in proportion to the delay** would bound what a relay can add in 64 rounds. An honest relay's pleas count its own slow rounds as one point each, so they must be weighed alike, or honest pairs would rest.
- **Only lateness costs room.** A choker shrinks the room by a delay that is never late. If only a late link did that, choking would be useless or bring a dispute. A line that is thinner than the charter's would then get one round too many.
