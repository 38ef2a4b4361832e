# Spreading a hosting provider

Of Tor's operators with a fast enough line, 28% are at one provider. With that share one cascade in 42 has four or five relays there, and one in 580 all five.
So an invitation may name the provider, and a cascade should have at most three of one. Nobody can check the name, and an enemy can
host anywhere. The rule must therefore be harmless whatever its relays say.

| Option | What a liar gains |
| --- | --- |
| Leave out the relays that don't fit, as with operators | Honest relays crowd at a big provider and are left out, so the enemy's share of those placed rises |
| Swap a fourth relay for a spare | The same. With 80% at one provider and a third hostile, a lone cascade is wholly hostile up to 1.7 times as often, by the sum below |
| Drop the cascades that break the rule | With half at one provider, 19% of them. Each is dealt again by a repair, which is what fishing needs |
| **Swap it with the same position of a cascade that has under three** | Nothing that we could find |

Only the last was built.

Say that a share *a* of the provider's relays is hostile, and *b* of the rest. The swap sees only the names, so a cascade with *k* of the provider's
is wholly hostile with the chance *a*^*k* · *b*^(5 − *k*). That is convex in *k*, and a swap moves two cascades' *k* towards each other. So the expected
number of wholly hostile cascades can only fall. This is exact for one provider. With several, and in repairs, it is measured.

A repair first spreads the newcomers, as before. Providers only choose among the cascades that have equally few of those. If they could refuse a swap,
an enemy could keep its relays together by naming the commonest provider.

## Measured

Wholly hostile cascades in 2,000 draws of 60 relays, of which 30 are hostile. The enemy then breaks each cascade in which it has three or four, and there is a repair.
Its relays that don't name the largest provider name none, which suited it better than a second one.

| Honest and hostile relays that name the largest | After the draw | After the repair |
| --- | --- | --- |
| No providers | 661 | 614 |
| 8 and 0 | 661 | 613 |
| 8 and 15 | 623 | 595 |
| 8 and 25 | 271 | 315 |
| 20 and 0 | 612 | 556 |
| 20 and 10 | 577 | 601 |
| 20 and 20 | 646 | 605 |
| 30 and 5 | 57 | 131 |
| 0 and 30 | 0 | 116 |

## What it doesn't promise

Three is a bound only while another cascade has room. With 17, 30 and 36 of 60 relays at one provider, no cascade of 200 draws had four. With 45, the excess was the
least possible, which is nine relays. With 25 of 60, none of 500 repairs made a fourth, though one can. A network of one cascade gets no help. `coalition show` warns of each such cascade.
