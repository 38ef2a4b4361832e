# Traces under a flood, and a complaint's own lists

## The problem

In every full siege some verdicts that were proofs of lies came after 18 to 28 rounds, and witnesses ended with thousands of complaints waiting. We took the second for the cause of the first. That was wrong.

A phone's verdict on a lie comes from its own trace, which no complaint touches. A log of the simulated twin showed relays saying `Busy`, a round each. The trace then went on to the witnesses, where each that is flooded or hostile
says nothing for a whole turn of two rounds or more. Nine of them make 18 rounds.

## Traces

One cascade, 3,500 packets a round, and a flood that asks for more trails than the relays may send. The longest wait for a verdict, in rounds, on seeds 2, 3 and 4:

| | |
| --- | --- |
| Before | 26, 25, 25 |
| Busy servers are asked again, beside the others | 8, 9, 8 |
| A public trail has no answers' lists, which no sender read | 5, 5, 3 |
| Both | 5, 5, 4 |

Enough addresses still win, and that is a known issue. We reasoned about two more cures, and built neither. Priority for a request that shows an accepted packet would tie that packet to an address, and a mob has
accepted packets too. A witness's proof as the batch's verdict is small, but exists only where a loop was harmed.

## Complaints

Each cost all twelve lists of its batch: 1.1 MB at the siege's median, 28 times a second at each witness.

| Option | Why, or why not |
| --- | --- |
| Ask the accused for the paths of one digest | A few kilobytes. But a guilty relay just doesn't answer, and its mob's complaints then cost whole trails again |
| Then ask its neighbours for those digests | That shows them a packet's way across a hop that may be honest and only flooded |
| Ask for the digests with some prefix | Each bit halves the crowd in which the packet hides |
| Give each batch to one witness | An enemy would pick the batches that go to its own |
| **Ask for the two to six whole lists that decide it** | Chosen. It shows only the hop, which whoever did the damage knew |

An excerpt's deliveries also go unchecked, which saves 49 of 59 signatures. With ten complaints a round for each witness about one cascade, 662 of 1,229 waited after 36 rounds, and now under 40 do.
The lab's mob needs two lists. One that forged answers would need six, so against it the gain is only twofold. A sudden flood about old batches still builds a queue, which is the other known issue.

In the next full siege, which had other changes too, the slowest verdict took 9 rounds. Each honest witness took about 15,700 complaints, and ended with at most 40 jobs waiting. At the peak about 1,660 waited, the public's and its own loops' included.

## The witness's thread

It built and synced its loops on its one thread, ten times a round. A worker now does both. With syncs of a tenth of a round, a pong was overdue at 94 of 200 looks, and now at 11. Verdicts, proofs and documents are still synced on the thread.

Before that change, on real processes with four seats and five shared cores, for 24 s each:

| Relays | Packets a second | Loops due a second, each | A witness's thread | An authority |
| --- | --- | --- | --- | --- |
| 25 | 8,000 | 30 | 2.3% of a core, 35 MiB | 0.2% |
| 300 | 200 | 1,200, as with 1,000 relays | 15% to 16%, 80 MiB | 0.3% |

So loops cost more than cover does. In the second run the witnesses were short of a core, and sent fewer than were due. A third, with 1,000 relays, never began its load on those cores.

## Late cells

A replica now leaves a late cell out of a further pool if a pool of its period has it. It finds that out from an index of eight bytes a cell, and one read. With copies 16 rounds late, a desk fetched over three times what was stored, and now under 2.2.

## The simulator's memory

`siege-long` grew by 21 MB a round. We found no leak: a simulated disk is memory, and five relays each keep a batch's trail for two hours. Those files now share their common pieces. With that and jemalloc, which we didn't measure apart,
it grows by 9 MB a round under load, and held 13.6 GB after 1,840 rounds.

Settling is still slow. Eight times a round the conductor builds the checker's view, which reads every crossing of the run. That could wait until a check needs it.

## `siege-long`, twice, with no report

Both runs had a hundredth of the siege's load, and finished its 1,100 rounds. We stopped them while they waited for five cheats to be punished, the first after two draws and the second after one.
We [later traced them](bugs/a-withholders-link-was-never-cut.md). These figures are from the progress lines, so the final check of the promises never ran.

| | With the first of these changes | `67a82209` |
| --- | --- | --- |
| Slots given up, of 5.2 million | 674 | 488 |
| p99 in 98 periods of 44 s: median, worst. The kill's period gave none | 1.46, 2.46 | 1.48, 2.26 |
| Rides | 2.7% | 2.7% |
| Wrongly named; without an outcome; unshown | 0; 0; 0 | 0; 0; 0 |
| Expelled, none of them honest | 35 | 35 |
