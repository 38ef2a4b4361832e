# Fishing for a wholly hostile cascade

## The problem

Every repair makes new fives, and an enemy can break cascades until one of those is all its own. It then stops, and keeps it until the draw.
The ration had limited that. [Rests](rests.md) removed it, on the ground that each rebuilt cascade costs somebody a relay, which a flood or a free lapse doesn't.

In `lanternwire-lab anonymity`, an enemy that stops a dozen honest relays for every repair went from 2.02 times chance to 3.43, against a bound of 2.1.
One that saved its disputes for one term got 3.8. Holding one cascade of sixty for a whole term is 4.3.

## The designs

[`losing-designs/fishing.py`](losing-designs/fishing.py) has them, and describes its five enemies. It runs 1,000 terms, so figures near 1.5 are good to about 0.1.
"Dozen" is the experiment's flooder, and "shrewd" is one that spares its cascades of four. "Steady" spends only what it can keep up.

| Design | Dozen | Shrewd | Lapses | Steady | Disputes |
| --- | --- | --- | --- | --- | --- |
| Before: any one free relay stays in a new cascade | 4.0 | 4.6 | 4.5 | 1.5 | 3.5 |
| None stays | 4.2 | 4.8 | 4.5 | 1.5 | 3.3 |
| One from no broken cascade stays, if the deal put one there | 2.9 | 4.6 | 4.5 | 1.5 | 3.4 |
| The same, shared out among the new cascades | 2.1 | 4.5 | 4.5 | 1.5 | 3.5 |
| Anchors: the same, but only relays that have come back | 1.9 | 4.5 | 4.6 | 1.5 | 3.5 |
| No anchors, and 30 cascades rebuilt in a term for damage that rested nobody | 1.4 | 3.2 | 3.1 | 1.5 | 3.5 |
| The same, with 10 | 1.3 | 1.9 | 1.9 | 1.5 | 3.5 |
| Anchors, and a new draw every 100 rounds once a third have changed | 2.2 | 3.9 | 3.7 | 1.8 | 1.9 |
| Anchors, and a reset to the draw every 300 rounds | 1.8 | 4.3 | 4.3 | 1.4 | 2.3 |
| **Anchors, and a reset every 100** | **1.7** | **3.7** | **3.1** | **1.5** | **1.6** |
| Anchors, and a reset every 30 | 1.7 | 2.7 | 1.5 | 1.5 | 1.2 |
| Anchors, a reset every 100, and 10 such cascades between resets | 1.1 | 2.0 | 1.8 | 1.5 | 1.6 |

**Anchors** cost nothing. The dozen's gain came from the one survivor that stayed in each new cascade, and the relays that it lets go are honest.
They stop that enemy and no other: one that spares its cascades of four wins there, when a guest takes the fifth place.

**Resets** take a catch away after 100 rounds at most, so an enemy that pays must pay nine times a term. Shorter stints are better here, but a slow link
needs up to 64 rounds in one cascade to be disputed. With 100, the cascades that carry against obstructors who take 60 rounds fell from 35.4 to 35.2, and from 19.2 to 18.9.
Resets also limit an enemy that doesn't stop at one cascade. Going on for two or three, the shrewd flooder held 11 times chance before, and holds 4.8 now.

The shipped code, with seed 1:

| The enemy | Before | Anchors | And resets |
| --- | --- | --- | --- |
| Stops a dozen for every repair | 3.43 | 1.44 | That experiment leaves them out |
| Disputes all at once in a chosen term | 3.27 | 3.27 | 1.41 |
| Paces those disputes | | | 1.48 |
| Spends nine days' lapses in a chosen term | | | 2.81 |
| Floods shrewdly all through a term | | | 3.94 |

The rows for a chosen term follow packets through its 900 rounds. The 3.8 counted the cascades that were left at its end, when fewer ran.

## What remains, and why

Free damage can't be held to twice chance while every broken cascade is rebuilt within four rounds. Its four survivors must go into new fives, each with about
three times the chance, and the enemy can ask again two rounds later. It has a catch in about ten rounds, so only a limit on asking, or a reset nearly that often, would do.

## The ration

The last design in the table has that limit, and we have since taken it, with three changes that other enemies forced. With seed 1:

| The enemy | Unrationed | Six in a stint |
| --- | --- | --- |
| Spends nine days' lapses | 2.8 | 1.1, or 1.4 if it saves them once the ration is spent |
| Floods a dozen | 4.1 | 1.7 |
| Floods twenty at a time | about 4.8 | 5.1 |

- **A reset counts too.** The enemy knows the draw, so it floods its best cascades as the stint begins. That one repair alone gives about twice chance.
- **A plain ration is worse than none.** The enemy spends it, and then takes one relay out of each of the 52 cascades that it has a share in. Nothing is rebuilt, and its own cascade
  carries a ninth of the packets where it carried a sixtieth: by that count 29 times chance, for 52 free lapses. So the ration gives way once a quarter of the cascades are missing.
- **Past the ration, a repair goes back to the draw** if that has more cascades. Otherwise a dozen floods at a time would add up to that quarter.

An enemy that can break a quarter of the cascades at once, again and again, therefore fishes as before. Lapses run out too soon for that, and floods don't. We see no way round it:
either its damage is rebuilt, which is a new chance, or it isn't, which drives phones to the cascades that it spares. The price has gone from two floods at once to eighteen.

We later tried the two things that the builder still allows, with [`losing-designs/fixed-ends.patch`](losing-designs/fixed-ends.patch), over 100 terms:

| Design | Floods 20 | 30 | 45 | Price |
| --- | --- | --- | --- | --- |
| Shipped: the ration gives way at a quarter | 5.2 | | | |
| At a third | 2.1 | 5.3 | | A third of the cascades may stay broken |
| At a half | 2.1 | 2.4 | 3.2 | Half may |
| What a spent ration made is reset after 20 rounds | 4.3 | | | A real outage makes an epoch that often, too often for a slow link to be disputed |
| After 10 | 3.6 | | | The same |
| After 2 | 2.6 | | | The same |

A later threshold would turn the measured row green, and only asks the enemy for more floods. Neither was taken.
Cuts can do such damage too, for nothing: see [cuts-can-choose-the-exit.md](bugs/cuts-can-choose-the-exit.md).

The ration costs capacity. With 17 of 300 relays dead in as many cascades, 49 run where 56 could, until the relays return or the next draw.

## Cuts

The ration had also limited the links that an enemy could cut, and the experiment still made twelve repairs a term. With a hundred, most pairs of an honest and a hostile
relay were cut, and the next draws had 5.3 times chance. The cut of a link that a repair made now ends after 24 epochs, which gives 1.14 however many repairs there are.
A limit on each relay's cuts would do too, but the notices that it turned away would have stayed in every report.

## What we got wrong

**We first began each stint with a new draw.** It gave good figures against enemies that spend all they have. But an enemy keeps a lucky draw by doing nothing, and five
lapses then rid it of an unlucky one: 1.8 in every term, where repairs alone gave 1.5. The experiments that leave time out couldn't show that. A reset offers no new draw.

**Trading all five relays of a new cascade away** was meant to stop the dozen. It gained nothing.
