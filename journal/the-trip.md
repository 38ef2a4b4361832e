# Where a healthy trip's time goes

On lines of 250 Mbit/s and 80 ms, version 0.4.0's median slot waited 2.2 rounds at the spike. [The roofline](roofline.md) for the slowest is 1.0 to 1.3.

We simulated one cascade of that siege once, with 40 newsrooms and nine witnesses, at 667 packets a second and then 2,000. Times are in rounds from the close, for a typical round.

| Reached | 8,000 packets in one batch | The first of three parts | The last of three |
| --- | --- | --- | --- |
| Hop 2 | 0.20 | 0.06 | 0.13 |
| The exit | 0.59 | 0.22 | 0.29 |
| The exit's return | 0.76 | 0.31 | 0.39 |
| The entry again | 1.00 | 0.45 | 0.52 |

- **With parts, the trip is at its roofline.** A link takes 0.055 rounds for a part, of which its bytes and the path's delay are about 0.045. We had suspected TCP after a pause, and the simulator shows none of that. It models no slow start after idleness, so only real lines can rule that out.
- **A round in one batch takes twice as long,** and the first nine rounds of the spike were. An entry divides a round by the least load of its last eight, so any thin round begins that again. Packets were nearly twice as long in 0.4.0, which would give about its 2.2. That is inferred, and was not rerun.
- **Acceptances ahead of the batch** cost the first link 0.07 rounds, for a whole round's batch.
- **The rest is the wait for the close:** 0.55 rounds at the median, and 0.85 from the first slot. The roofline assumed parts that close one after another. They close together, so the slowest healthy slot waits about 1.4.

[Dividing rounds sooner](unfinished/parts-sooner.md) is the largest gain left.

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
