# Rests, and repairs that follow damage

This is the directory's side: what a dispute costs, and how soon its cascade is rebuilt. [escorts.md](escorts.md) has the design that it replaced.

## The problem

Escorts had to tell a slow relay from a hostile one, and at full load could not: one relay kept its cascade dead under all nine, and honest relays
were suspended 84 times in 24 draws. Meanwhile repairs waited on a ration, placed stallers again and kept cut links, and a replacement for
the only cascade's relay waited 39 minutes for the draw.

So nobody is judged. Both ends of a link that keeps failing rest, and each obstructor takes one honest relay with it. With 60 of 300 that leaves
36 cascades at best, and with 100 it leaves 20.

## What it gives

`cargo test -p lanternwire-directory --test authorities obstruction -- --nocapture` runs 24 terms of 900 rounds on the builder alone. A cascade with
an obstructor carries nothing, and one of its links is disputed after a set time.

| Obstructors of 300 | Cascades with no rests, by arithmetic | Disputed after 10 rounds | After 60 |
| --- | --- | --- | --- |
| 60 | 19.5 | 35.9 | 35.2 |
| 100 | 7.8 | 19.8 | 18.9 |

On the shipped state machines, [a simulated day](../docs/development/simulator.md#a-day-of-terms) gives 35.9 and 19.9.

With rounds of 4 s, each of twenty proofs in a row, and of eight disputes, had its repair start within four rounds. Three changes make that so:
the ration went, an epoch may be two rounds long, and an authority that finds damage reports at once unless a relay has only just gone missing.
Damage in about the last nine rounds of a term still waits for the draw, or for the repair after it.

## Keeping honest pairs out

A relay that is paused can't say so, and for three rounds it still counts as live.

| Option | Why, or why not |
| --- | --- |
| A dispute counts after four rounds | The repair then starts after six |
| Witnesses drop a dispute if they missed an end's pings | A gap of three rounds is charged to nobody, so an obstructor escapes for nothing |
| Rest at once, and free on a later excuse | Two honest relays rest meanwhile. It stays, for a setback that comes late |
| **A witness passes a dispute on once both ends have pinged, and the ping carries the excuse** | Chosen. It costs under a round. Three reports must hold the dispute, so two liars can't hurry it |

What a setback costs:

| Option | Why, or why not |
| --- | --- |
| Nothing | Every obstructor pleads it |
| A lapse like any other | Four floods would suspend a relay that is running, and spoil its next reboot |
| After three, it is no excuse | Two honest relays rest as a pair in a long overload |
| **An allowance of its own, and then a rest alone** | Chosen. It is charged only in a dispute, and once for 32 rounds |

The last limit is there because a hostile neighbour could otherwise dispute one pause in four epochs running. What remains: an honest relay that really
fails four times within days, each time beside a hostile one, rests alone. An obstructor gets three disputes in nine days for nothing.

## Parting cuts

Swapping an end into another cascade lets cuts choose company. Changing the order of the five doesn't, so draws now do that too.

| Wholly hostile cascades, if every hostile relay cuts every link | Swaps | Order |
| --- | --- | --- |
| In draws | 1.08 times chance | 1.01 |
| With twelve repairs' links as well | 1.34 | 1.08 |

We first meant to move only the middle three. But the centre relay with both links cut, which any pause there gives, has no such order. It then becomes
second and the exit changes. So three hostile relays in the middle can make one of them the exit.

A cut alone brings a repair after six rounds. Sooner, and the notice about a dead relay would start a repair that placed it again.

## What we got wrong

**Fast repairs suspended honest relays.** A descriptor counted for one epoch, so a relay that heard of a directory three rounds late was absent from the
next, and the fourth time it was suspended. The ten-round epoch had hidden that. Waiting for such relays would let any hostile one slow every repair.
An offer now stands for as long as its key is the listed one.

## One chosen term

Each rebuilt cascade changes five, so each is five more chances of a wholly hostile one. Over time rests pay for that, and the code gave 1.86 times
chance. In the term in which the enemy spends all its relays it gave 3.8. An enemy that floods a dozen relays before each repair went from 2.02 with the ration to 3.4 without.

[`losing-designs/chosen-term.py`](losing-designs/chosen-term.py) tries four mends over 1,000 terms, so its figures are good to about 5%. Its enemy
breaks four cascades a repair, and pays with disputes or with its relays' free lapses.

| Design | Disputes | Lapses | Why not |
| --- | --- | --- | --- |
| No mend | 3.5 | 4.5 | |
| A new cascade trades two relays, not four | 3.4 | 4.6 | No gain |
| Ten cascades rebuilt in a term | 2.0 | 1.9 | Sixty obstructors need about 40, and whoever spends the ration keeps the rest closed |
| Once four are rebuilt, all are dealt again every 150 rounds | 1.7 | 4.0 | The enemy pays with lapses instead |
| The same, every 30 rounds | 1.5 | 2.4 | Still over twice, and four reboots would have every link set up afresh every two minutes |

We had guessed that the deal on a clock would do, until we gave the enemy its lapses. Whoever can break cascades cheaply and see the result can go on
until it holds one, which is 4.3 times chance. So none of these was shipped. [fishing.md](fishing.md) has what was.
