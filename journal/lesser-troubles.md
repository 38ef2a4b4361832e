# What a relay answers for

## The problem

Sound relays [rested alone](the-siege-with-rides.md) on separate machines, and never in the simulator. The logs were gone, so we listed every way in which a relay came to plead, and asked which a rented host would meet.

| It pleaded, and disputed nobody for 32 rounds, if | On a rented host that is |
| --- | --- |
| A link was late, by anyone's word, or a round was missing, while it was strained | Waiting for a core or a sync for 4% of its time, since each wait counts twice |
| Its line looked lossy | Five pongs of 576 that were 0.2 s late |
| It had napped, or its line had looked full, in 16 rounds of 64 | A ping that leaves just behind the batch. Pings are a round apart, so it does that in every round |
| It had had any setback within 64 rounds, and its tally held one point | 96 rounds of answering for others after one pause |

Each rule was made so that two honest relays never rest as a pair, and none asked whether the trouble was large enough to be the cause. So a slightly slow relay answered for a neighbour that had stopped a batch for four rounds.
A witness added to it: it called only one long call a stall, though a ping waits for its driver's whole turn.

`rough_hosts.rs` gives every other relay of 30 one such trouble, beside four of the siege's enemies. Each of its five cases rested a sound relay alone. With every relay so troubled, four cases rested nobody at all, and the obstructors kept their places.
That these were the causes on the machines is an inference. A report now says why each rest began.

## Options

| Option | Outcome |
| --- | --- |
| Raise the thresholds | Not built. A line that loses 1% does slow a link, and a little hindrance does make a full one late, so honest pairs would rest |
| Give disputes and setbacks a kind, and let a mild setback answer only for slowness | Not built. An obstructor would choose its dispute's kind |
| **Plead a lesser trouble only when disputed, and not after standing idle** | Chosen. All five cases pass |

The [rules](../docs/spec/rounds.md#lesser-troubles) rest on a sum. A late link has had a round, and honest ends spend that on pauses, hindrance, work and moving cargo. An end that can account for under half of it is not the cause.

We had [turned down](bugs/lossy-line-rested-a-neighbour.md) pleading only once disputed, because it races with the witnesses' hearing. But a ping can already say that its relay is unsure, which holds a dispute back for three rounds. A relay with an excuse says so until it is shown the dispute. No format changed.

## What failed

- Counting a gap in the pongs as two busy rounds. Witnesses that were often cut off for half a round then made a deaf relay's neighbour plead. Letting a gap explain just one round of waiting then rested an honest pair in seed 9401277, where TCP was still backing off. It now explains two, however many gaps there are.
- Counting a strained relay as busy whenever its door turned a phone away. A stalled cascade offers less room, so its own obstructor brings that about. Only real processes showed it.
- Keeping a dispute open to a plea for as long as a wait is remembered. A late forwarder's dispute comes just after the wait, and so outlived it.

## On real processes

Thirty relays carried 700 packets a second for 200 s, with the same enemies, pauses and a kill. The first two shared five cores with each other and a build, and relays were hindered for 10% to 20% of the time. One run each, with settling cut short. In the third, something outside the lab stopped one relay.

| | Rounds pleaded for strain | Rests begun by a dispute | Confirmed |
| --- | --- | --- | --- |
| Before | 326 | None | 94.9% |
| After, with the last two mistakes above | 6 | Four, one of them a sound relay's alone | 97.1% |
| That again, on busier cores | 8 | Two, and both `drop_no_ack` relays kept their places | 96.4% |
| With those mended, on quieter cores | 0 | Five, each a pair with a cheat in it | 99.7% |

## Seed 84100049

An entry was cut off for six rounds, and every witness restarted meanwhile, so none could say that it had missed it. A relay that hears neither the witnesses nor three of its mates needs nobody's word for that, and now has an excuse.
A dispute is also shown again after its epoch has ended.

## Seeds 101000750 and 102000618

A relay held its disputes back for 32 rounds after a setback, though a repair had meanwhile begun a new epoch, in which that setback answers for nothing. Its next hop was paused or deaf, and the hop before disputed it first. It now holds back only what the setback would answer for.

## What is left

- A relay with an excuse answers for a false dispute, unless that neighbour has just kept it waiting.
- A relay whose line looks lossy counts no slow round, so it answers for a choker after it.
- A neighbour that trickles its cargo keeps a troubled relay busy, and has it answer alone.
