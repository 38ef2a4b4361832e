# The journey on real processes

## The problem

In [the surge on real processes](the-fifths-on-real-processes.md), a batch of 3,200 took 2.7 to 3 rounds from its close to its answers, on lines that were a third full. Entries let in about 4,000 packets a round,
where the simulator found room for 7,000. We suspected real TCP. **It was a rule of ours, and the simulator had never been given wakes at that load.**

Every figure is from one run, in the dev profile, on a shared machine. A **journey** is in rounds.

## Real processes are about as fast as the simulator

One cascade ran on lines of 50 Mbit/s and three continents, with 40 newsrooms and four seats, on four cores. Each relay logged when each batch came and left.

| Packets a round | Real processes | Simulator | The model without cryptography |
| --- | --- | --- | --- |
| 3,200 in one batch | 2.18 | 2.03 | 2.31, over eight cascades |
| 4,500 in one batch | 3.0 to 3.7, short of CPU | | |
| 4,500 in two | 2.69, short of CPU | | 2.23 |
| The same bytes in a third as many packets, which the cores could keep up with | 2.32 | 2.23 | |

The way back took 0.60 here, and not 0.96. On the cluster, the relays' own record also had about 0.6, so the rest was spent after the entry, most likely in gateways' queues.
The table's limit of 0.31 leaves out noise, lists and headers, and has each link to itself.

With 4,500 in two parts, a link takes 0.7 s for a part if it is alone, and 1.0 to 1.4 s on average. Answers take 0.3 s, and 0.5 to 0.8 on average. The difference is the other direction: a relay's way out
carries a batch and an earlier round's answers, and so does its way in. Mixing and sealing take 0.02 s a hop.

## The room of 4,000

A round of one part was offered 4,598, and extras got seven eighths of that: 4,023. The entry cut a round in two from 4,140. But it counted only slots' first packets, and only those that were let in. So
a surge of wakes never got a second part. Scenarios with a plain rate have no extras, and always did.

## The levers

| Lever | Scenario | Before | After |
| --- | --- | --- | --- |
| The load counts extras and refused packets | A tenth of a cascade's share of the surge, three times over | 83.0% of packets confirmed, with a median wait of 2.98 | 98.8%, and 2.35 |
| A late relay's cuts begin at a 16th and double, where each was an eighth | 2,000 packets a second for a minute, with the pace for each path that is below | 82.8% | 85.5% |
| Without that pace | The same | 85.5% | 86.8% |
| A round is held to its room, and the backlog outlasts an early epoch (not run apart) | The same | 86.8% | 87.3% |
| Those two | `thinnest`, in its spike | Up to 4,660 packets in a room of 3,737, and journeys up to 7.3 | At most 3,912, and journeys up to about 6.2 |
| No copies for a relay that none of its mates hears | A long overload on 3 Mbit/s, in which two relays die | 40 batches or answers sent again | 4 |
| Slices go oldest first, and not shortest first | The model at 6,000 | 3.12 | 3.07 |

The spike's runs differ by about as much as the smaller of these steps.

**The backlog.** A surge widens the network, which starts an early epoch with the same cascades. Each entry then forgot the batches that it had out, and offered its full room for five rounds, just as its queues were longest.

**The overshoot.** On a full line, rounds ran a fifth past their room. We think that credit moves away from a gateway whose bundles are only late, and that both gateways then spend it. That was not traced. The entry now counts for itself.

**The copies.** When a relay died, its neighbours sent each stuck batch to a mate in every round, in case only the path had broken. That took up to 70% of their lines for the 20 s in which the repaired cascades began. We had blamed the order of slices
for an exit that gave up on its mailboxes then. With oldest-first slices alone, that exit still took 8 s. The four seeds of the test now pass. The failure was rare and any change re-deals it, so the count of copies is the better evidence.

These three went in on the cluster's record, and were not measured:

- A round is cut in two from 3,830, and not 4,140. Loads near 4,000 had flapped between one part, which took 3.0, and two, which took 2.0 to 2.5. A part can so have 1,900 of its lanes' own packets, where the least was 2,070.
- A dip in an epoch's first round is ignored. After a repair it had made the next two rounds single batches.
- Extras get four fifths of a round of several parts, and not seven eighths. That is 5,500, above the surge's 4,500. The model takes 3.1 for 6,000 and 4.25 for 7,200.

On the cluster, every second or third round still went as one batch of 4,000, because the load swings. So a cascade now stays in two parts for 8 rounds after such a load, unless that falls under 2,550. This
was not measured either. It costs crowds: for those rounds after a surge, a part can have as few as 1,275.

On real processes with the third as many packets, a cascade that was offered the spike's bytes confirmed 85.3% for 18 rounds, with a mean journey of 3.8.

## What failed

These were tried on the model, and are in `losing-designs/yielding-batches.patch`.

| Journey | 3,200 in one | 4,500 in two | 6,000 | 7,200 |
| --- | --- | --- | --- | --- |
| As it was | 2.31 | 2.23 | 3.12 | 4.25 |
| A pace for each path, so that one neighbour's queue doesn't slow what goes to the other | 2.31 | 2.25 | 3.05 | 4.15 |
| Batches back off at a shorter queue, so that answers win a shared way in | 2.33 | 2.22 | 3.02 | 4.55 |
| Both, with answers that back off later | 2.45 | 2.27 | 3.16 | 5.05 |
| Batches overtake slices by 4 s, and not 1 | 2.33 | 2.24 | 3.08 | 4.27 |
| Parts close in turn, with uploads all through the round | 2.26 | 2.05 | 2.82 | 3.92 |

**Parts that close in turn were not built.** They gain 0.2 at the surge's load and 0.3 on a full line, which is less than we had measured before slices went last. The first part's slots would have to end at about 30% of the round,
and witnesses list closed cascades until 25%. A waking phone would also wait for its own group's turn, so the longest wait from a wake to a close would hardly change.

## What stands in the way

- **A mix holds a whole batch.** Two parts of 2,250 need about 1.5 rounds on empty lines. Only smaller batches would shorten that.
- **`thinnest`** outgrew the simulator's 12 GB as its spike ended, so its recovery is unmeasured. Half of it, with one cascade, confirmed 683 a second in the spike, against a steady load of 667. It confirmed 97.8% or more in every round from the spike's end.
  The report gives 9 rounds to recover, where the aim is 8, because it asks for 99%. These lines also miss that in calm rounds.
- **A relay whose line is under the charter's still grants the usual room.** At 60% of the line, and a tenth of the scale, it kept its place for 60 rounds at two thirds of the room. Under overload its cascade swung between full and nearly empty rounds, and it
  rested after 43. The rate that a link shows falls while it shares the line, so a grant that followed it down would also cut sound cascades. It needs the shaper's rate for the whole line, which the machine is not told.
