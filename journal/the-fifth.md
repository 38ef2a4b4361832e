# A fifth of the siege, on volunteers' lines

## The problem

`siege-fifth-hosts.toml` confirmed 95.6% on 87 machines, with a p99 of 6.59. The aim is 99% and 3.5. The step from the exit to the mailboxes and back took 1.2 s, where [the roofline](the-trip.md) has 0.4.

We made a **twin** for the simulator: the same relays, faults and hostile relays, three newsrooms, and a twentieth of the load, the lines and the parts. It confirmed 99.36%, with a p99 of 3.02.
So we took the gap for the hosts'. With six for the mailboxes in place of two, newer code and AVX-512, the real run gave 99.06% and 3.33, and its trips were near the twin's. Its report showed the first two causes below.

| The twin, one run each | Confirmed | p99 |
| --- | --- | --- |
| Before | 99.36% | 3.02 |
| **As shipped** | 99.71% | 2.82 |
| Without the word that a hop has gone | 99.39% | 2.91 |
| Without the narrower rule for late links | 99.70% | 2.83 |

## A dead hop's grant

Four fifths of the unconfirmed slots fell in the kill's two rounds. A dead relay had already granted the next round, so its lane went in after it. Rides could avoid only a third of the cascades, and half were dead.

| How a cascade could close sooner | Why not, or why |
| --- | --- |
| Call a hop whose step is overdue | Not built. Witnesses have stopped listing by then |
| Close when a link breaks | Not built. Any reset would cost a round |
| Close for as long as calls are refused | Not built. A firewall between two sound relays would rest them, where a mate now carries for them |
| **The hop before takes its grants back, once, when its link closes and a new one is refused** | It takes a round trip and a half. A hostile hop gains nothing, since it can take back its own |

A kill of 6 of 60 relays left 1,118 slots unconfirmed before, and 185 after. On real processes too, lanes moved in that round.
This does nothing for a dead entry or a host that loses power. The siege's kill falls as a round begins, which is the best case: after a quarter of a round, a lane can only ride.

## Grants that stayed halved

In most rounds, a cascade with two lanes took 13,400 packets of 16,000. A relay halves its grant if its links were twice late and its door is turning phones away. A neighbour's false notice counted as late, and so did a neighbour
that had since left. The halving then kept doors turning phones away. Now only its own timer counts, and only with its present mates. The twin hardly shows this, so its gain there is within the noise. A small test does.

## The mailboxes' moment

A replica took 48 µs a packet with one cascade, and only 3 of those were the curve. By calculation, the fifth's replicas made 4,320 syncs and moved 550 MB in the same half second of each round. Padded copies were 58% of that.

| Option | Why not, or why |
| --- | --- |
| Pad copies less | Not built. An exit that can watch a replica's line could count a slice's cells |
| Let the third replica copy the pool later | Not built. Pools would differ, and desks would fetch each |
| **Copy to the quicker peer now, and to the other half a round later** | Two replicas still sync before any answer. By calculation, that moment has a third fewer syncs and 29% fewer bytes |

**We did not time this,** nor the three copies in memory that went with it. A peer that stops costs an eighth of a round, once. A desk's command now more often finds three different pools of the present period.

## Rides in an overload

In `overload-third`, 6,684 rides took first tries' places, and confirmed no slot. Answers that took five rounds also earned more rides.

| Each row includes the one above | Rides accepted | Confirmed a second in the spike, seeds 11 to 13 |
| --- | --- | --- |
| Before | 6,684 | 2,102 |
| A full door that has refused a slot takes no ride, and a slow answer earns none | 1,767 | 2,216 |
| **Nor if it refused any in the last round, and it calls no full round stopped** | Next to none | 2,170, 2,063, 2,246 |
| No rides at all | 0 | 1,819, 2,190, 2,068 |

Seeds differ by more than rides ever cost, so the test counts the places that rides take. The last two rows have this page's other changes too.

## A sudden overload

One cascade on 16 Mbit/s confirmed 18% to 33%. Its room left out the hops' noise, and what doors let in beyond their shares. On a thin line those are half as much again, so the exit's line was full,
trips took over six rounds, and the entry closed some. Counting them cut a round from 524 packets to 368. Over twenty rounds it then confirmed 31% on each of six seeds, where the first had had 27%.

## Other mixes of enemies

Each ran once at the twin's size, and kept every promise. [Their files](mixes/) are here.

| Hostile relays, of 60 | Faults | Confirmed | p99 |
| --- | --- | --- | --- |
| 9 that stall, ignore or quarrel | A restart every 27 s | 99.50% | 2.70 |
| 12 doors, entries and exits that obstruct | A kill of 4, and of replicas | **98.07%** | **3.57** |
| 9 that dawdle, choke, hoard, plead or drain | Pauses, and 4 cut off for a minute | **95.26%** | **6.08** |

In the second, a draw made both keepers of answers one cascade's entry and second hop, so nobody judged the entry for 50 rounds. In the third, no choker rested, and slow cascades kept their lanes.
**Neither is mended.** `siege-sly` has no lines, and is kinder than the third.

## Still missed

- **The healthy spike.** On separate machines its first round had a p99 of 2.14, and the next three 1.68, 2.37 and 1.62. The aim is 1.6. The first goes in one batch, whose roofline is 1.86.
- **Tips past relays that answer only witnesses.** On the worst seed, no cascade carried in 140 or so of the first 168 rounds. Five such relays of 15 are each rested twice, mostly one at a time, and each dispute takes 20 to 30 rounds.
  No change to phones can help. Quicker disputes would come out of a sound relay's margin, so we left it.
