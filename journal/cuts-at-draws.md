# Cuts at draws, and pleas that cost a rest

This is the directory's half of the link timer. [rests.md](rests.md) has the rules that it replaced.

## The problem

A notice cut its link, and the next repair reordered the cascade to part the cut. Notices were free, so a third of the relays could cut their way to both ends of a cascade
3.7 times as often as chance, and to a whole one 3.3 times ([bugs/cuts-can-choose-the-exit.md](bugs/cuts-can-choose-the-exit.md)). And a plea of a setback was free three times, which kept obstructors placed:
in the full siege one stalled 29 rounds and never had more than a short rest.

## What cuts a link

A notice is now void once its step exists, and a relay that is late once must lose no link.

| Evidence | Why, or why not |
| --- | --- |
| A notice, as before | One hostile seat could pass up a void one |
| A notice in *f* + 1 reports | Authorities share their items, so notices would have to be taken from the own witness alone. They also void reports of silence, for which they must spread |
| A notice that no step voids | A second kind of answer in the pool, for every late batch |
| **The `Seen` of *f* + 1 witnesses** | Chosen. It checks itself, and it is the verdict that says the batch is lost for good |

A repair could list new cuts without acting on them. But then a document would show a cut link in one of its own cascades. So the evidence waits in the pools, and a record's cuts change only at a draw.
A repair still makes no link that is already cut.

## How long a rest lasts

A dispute now follows the first lost batch, so the first rest is short: 128 rounds. Later ones last three terms.

| Whose count | Why, or why not |
| --- | --- |
| Each end's own | A fresh hostile relay could pick honest ones that have rested, and keep them out for three terms at the price of nine minutes |
| **The higher of the two** | Chosen. Each pair's rest costs both ends the same |

A rest is remembered for a day. An obstructor that comes back is then always on a long rest, and an honest relay is soon forgiven. An end that is freed, by a late plea or the other's conviction, gets its day back.

## What it gives

A third of 300 relays, packets against chance. The new rows are 400 terms of `lanternwire-lab anonymity`, whose enemy is greedy, so they are no bound.

| Rules and enemy | Both ends | All five |
| --- | --- | --- |
| Before: it cuts every eight rounds, for nothing | 3.7 | 3.3 |
| Now: it loses batches only while its rests are short | **1.12** | 1.76 |
| The same, and it pleads | 1.05 | 1.02 |
| Six for each repair | 0.50 | 1.37 |
| All that it can | 0.41 | 1.01 |

An enemy that breaks every cascade that it can soon has most of its relays resting, and holds fewer ends than one that does nothing. Our first enemy was of that kind, and we nearly reported its 0.5.
The thrifty one breaks only cascades with two hostile middle relays and no hostile end, since a repair deals their positions afresh. It misses the aim of 1.1 by about its own error, 0.02.

| Tried on paper | Why not |
| --- | --- |
| A repair keeps ends as ends | The enemy would break the cascades in which it has one end, which are more, until each is paired with another of its own |
| A short rest pays for no rebuilt cascade | The ration would then keep closed the cascades that obstructors break |

## What we got wrong

**A longer first rest makes it worse.** We had a pair rest until the draw, expecting fewer hostile relays in play, and shipped that before measuring it. Both ends rose from 1.12 to **1.23**, though whole cascades fell from 1.76 to 1.57.
The likely reason is that a reset puts a drawn cascade back only when all five are there, so the enemy kept its fresh deal for longer. It is undone: [the patch](losing-designs/rest-until-the-draw.patch).
That suggests a reset which puts the other three back in their drawn positions. We have not tried it.

**An outage of the witnesses freed every obstructor.** A relay can't tell that from being cut off, so it pleads. A late plea ended the pair's rest, which had cost the pleader nothing. Now the honest end
went on alone, and the hostile one was placed again. A drawn seed showed it in the first sixty. A relay that really was cut off says so before its dispute is heard, so that plea no longer counts once a rest has begun.

**One pause of the witnesses let two relays rest seven.** Every relay pleads after it, and a plea counted for any dispute in the next 32 rounds. So each false dispute rested an honest relay alone, and the repair
gave its signer a new neighbour to dispute. Free pleas had hidden that. A plea now counts only for the place that it names, or for an epoch that had begun by its round.
That still let each obstructor rest its first neighbour alone, and we loosened the test to allow it. A review called that what it was. So a plea that most relays make at once rests nobody, and the test is as it was.

**What is worse than before.** A hostile relay can dispute, at no cost, a neighbour that has just had a real setback. That neighbour used to have three free pleas. It now rests at once, and for three terms the second time in a day.

## When a rest ends

A first rest of 128 rounds outlasted one reset, so what its repair had dealt stood for 200. It now ends at the last reset within those rounds.

| Both ends, against chance, over 400 terms | 128 rounds | Until a reset |
| --- | --- | --- |
| The thrifty enemy above | 1.12 | 1.05 |
| The same, if it waits until its rests will outlast a reset | | 1.08 |
| It also breaks cascades in which it has one end, if it has two relays there | 1.12 | **1.26** |
| The same, if it has three | **1.32** | 1.20 |

**So the 1.12 was too kind,** and the aim of 1.1 is still missed. We did not build resets that restore drawn positions. By arithmetic they would stop the first enemy, and help the last two.
Any fresh deal gives a broken cascade one chance in nine, and a hundred short rests of a stint each then come to about 1.18.

Later rests lasted three terms, which with terms of 30 rounds is less than it takes to find five obstructors one after another. Against `witnesses_only`, 0.22 of three cascades carried, and a tip took 4 slots a piece.
They now last at least 512 rounds. On eight deals a tip then took 1.3 to 1.5 at the median. The p99 met its aim of 12 on those, and was 12.5 and 14.5 on two of the next eight.
