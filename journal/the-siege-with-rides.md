# The siege with steps and rides

## The questions for separate machines

One machine of 32 cores is full at about 25,000 packets a second: `steady` confirmed 49% to 69% there, with every core busy. The siege has 120,000.
The simulator has unlimited cores, and its lines are a model. So two things can only be asked of many machines:

1. At full size, which slots are slow, and does anything give that the simulator doesn't count, such as a witness's thread or a relay's memory?
2. Is the trip as short over the kernel's TCP, on lines of 250 Mbit/s and 80 ms, as it is in the model?

Each takes the layout on which 0.4.0 was measured, so that the figures compare.

## The first runs

No host had AVX-512, which 0.4.0's had. Their tunnels took about a core each, and the machines under them kept 7% of the CPU at the median, and up to 75%.
0.4.0 was not run on these hosts, so we can't say how much of the difference is theirs.

| | Full, 117 hosts | 0.4.0 | A fifth, 87 hosts | 0.4.0 |
| --- | --- | --- | --- | --- |
| Confirmed | **84.8%** | 92.5% | 95.6% | 88.9% |
| p50, p95, p99 | 2.16, 9.73, never | 1.0, 4.9, 5.4 | 1.91, 3.82, 6.59 | 1.9, 6.4, 10.6 |
| New calls and uploads a slot | 1.16, 1.22 | | 0.75, 1.22 | |
| Slow for the trip; never accepted | 17.2%; 15.7% | | 12.7%; 5.1% | |
| Tries that named sound links | 21,855 | 0 | 1,761 | 0 |
| Accepted packets with no verdict | 2,483 | 0 | 0 | 0 |
| Late verdicts | 287 | | 38 | 3 |
| The largest relay, MiB | 326 | 411 | 266 | |

Both failed. The same code, simulated, confirmed over 99% of `siege-small`. What the simulator had hidden:

- **A repair moved most phones to another door.** Homes went by a relay's index. With documents 8 s apart, new calls rose from 33,000 a second to 260,000, TCP resent 5% of its segments, and what was confirmed fell by half.
  Quicker repairs had made this worse. Calls cost nothing in a simulation without `[limits]`.
- **Slowness brought on rides,** 30,000 a second, each with a call and an upload.
- **The mailboxes' hosts were full.** Every cascade's slices come at the same moment. In the fifth, relays' links matched the roofline, and the step from the exit to the mailboxes and back took 1.2 s where the model has 0.4.
- **One host of phones lost its network at 108 s** and never got it back. All 27 unshown messages were its phones'. The packets with no verdict date from then, and we think that they are too.
- **Witnesses fall behind with trails.** One ended with 3,292 waiting, at about ten a second, so proofs of lies came after 19 to 28 rounds and complaints kept the run from settling.
- In the fifth, two sound relays rested alone. One had been stopped for 3 s by its host. The other is untraced.

## The question for a second run

Do calls stay kept through repairs, now that doors are dealt by a rule that a repair hardly moves? The mailboxes get twice the hosts, and relays and phones a quarter more, for the slower processors.

## The second run

One host of 8 cores merged. Fourteen of 4 took authorities, mailboxes and desks, nine of 3 the witnesses, 75 of 4 the relays, and 50 of 4 the phones, in 150 processes. Settling was stopped at 330 s.

| | Result | Target |
| --- | --- | --- |
| Confirmed | 99.765% of 62.4 million | 99.5% |
| p50, p95, p99 | 0.91, 1.50, 2.27 | p95 1.6, p99 2.5 |
| New calls and uploads a slot | 0.39, 1.10 | 1.15 uploads |
| The median batch | 2,810 phones | 2,500 |
| Named wrongly; lost in silence; unshown | 0; 0; 0 of 173,682 | |
| Expelled | The 35 liars | |
| Rounds that an obstructor stalled | 0.52 | 3 |
| Five relays' µs a packet; the largest relay | 261; 268 MiB | Half of 271; 192 |
| Slow slots | 0.34% never accepted, 0.24% the kill, 0.14% `drop_no_ack`, 0.04% the trip, 0.10% the rest | |

**Three things changed at once,** so this doesn't say what the stable homes gained. The code had them, and damped rides. There were 30% more cores. And these hosts happened to have AVX-512.
Calls did stay kept: through the first documents they were 17,000 to 42,000 a second, and not 260,000. We don't know whether the new code holds on the first run's hosts.

**It still failed two promises.**

- Six sound relays rested alone, from 292 s on. Two of the five that the report names had never been paused. This is untraced.
- Five proofs of lies took 18 to 25 rounds, for the witnesses' backlog of trails.

The margin is thin. After the kill, several periods of 12 s had a p99 of 2.6 to 2.9.

## Fresh seeds

| From | Code | Passed |
| --- | --- | --- |
| 91000000 | Before secret draws and quick repairs | 997 of 1,000. Two rested honest pairs, and are mended. 91000571 is a known issue |
| 92000000 | The second run's | 1,000 of 1,000 |

The long overload on thin lines named and cut a link on one seed of eight. After a fix to the rounds that an exit counts in a new network, seeds 14000100 to 14000127 all pass.
That fix also changed the deal, and we haven't shown that it removed the cause, so the known issue stays.

## The question for a second fifth

On which ground do sound relays plead on separate machines? The report now says. And is the trip as short as the model's, once the mailboxes have six hosts and not two?

It confirmed 99.06%, with a p50 of 1.42, a p95 of 2.30 and a p99 of 3.33, on 91 hosts with AVX-512. No link was named wrongly, and no sound relay rested alone. Nine proofs of lies took 24 to 28 rounds.
We stopped its settling after 100 s, when 189 replies were still unshown.

## The question for one cascade

On 32 cores `one-cascade.toml` confirms 77%, and there its phones, mailboxes and relays compete. What gives when each relay has four cores of its own, at 20,000 and 30,000 packets a second?

With 18,200 descriptors for each door, on 14 hosts of 4 cores, 20,000 a second confirmed 75.4%, and 30,000 confirmed 26.9%. Nearly all the rest was never accepted.

## The question for a third siege

Lone rests and late proofs were only ever seen at full size, and each has a fix that a simulated twin confirms. Does the siege now keep every promise, and settle by itself?

It did, on 129 hosts with AVX-512: one of 8 cores, 14 of 4 for authorities, mailboxes and desks, 9 of 3 for witnesses, 60 of 4 for relays and 45 of 4 for phones. It confirmed 99.815%, with a p50 of 0.97,
a p95 of 1.46, a p99 of 2.30 and a longest wait of 13.3. Phones made 1.07 uploads a slot, and the median batch had 2,705. All 173,642 confirmed messages were shown, once, within 160 s of settling.

## The question for a thousand relays

At a thin load, 1,000 relays fit on one machine and confirm everything. 400,000 packets a second need over 200 cores before any tunnel. Does a role that doesn't grow with the relays give way: the nine witnesses, or the 120 mailboxes?

**It confirmed 38.6%, and our own layout spoiled the answer.** There were 255 hosts with AVX-512: 40 of 4 cores for authorities, mailboxes and desks, 9 of 4 for witnesses, 125 of 5 for relays and 80 of 5 for phones.
We gave `--phone-processes 320`, so each process had 60,000 phones that keep a connection, and 20,000 descriptors. What was confirmed rose to 341,000 a second, with a p99 of 1.49, fell to nothing once each process had
served about 20,000 phones, and came back with those phones' next slots. The lab now refuses such a number. There was no budget to run it again.

Two things gave way besides, both at draws. [Witnesses ran out of descriptors](bugs/a-witness-ran-out-of-descriptors.md). And exits gave up on the witnesses' mailboxes, so 41,128 tries named sound links. Seven sound relays rested and two links
were cut, none of which is traced. No accepted packet went without an outcome. Before the first draw a witness used about a third of a core and 177 MiB, and no relay ever held over 123 MiB.

## The question for the last runs

Does the siege hold a second time, and the fifth as well, on the code that is released?

The siege did, on the third's layout. It confirmed 99.772%, with a p50 of 0.96, a p95 of 1.41, a p99 of 2.06 and a longest wait of 24.5. Phones made 1.06 uploads a slot, the median batch had 2,699, and the largest relay held 164 MiB.
All 173,702 confirmed messages were shown, and every promise held. No budget was left for the fifth.

## Seven thousand more seeds

| From | Passed | Failed |
| --- | --- | --- |
| 101000000, on `5e9ff184` | 1,995 of 2,000 | 101000750 and 101001675 are mended. 101000689 and 101000708 meet limits. 101000141 is a known issue |
| 102000000: 3,400 on `67a82209`, 1,000 on `49d8abac` and 600 on `3d83db81` | 4,995 of 5,000 | 102000618 is mended. 102001694, 102001852, 102003010 and 102004471 are known issues, and untraced |
