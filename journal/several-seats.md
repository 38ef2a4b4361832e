# Several seats in one charter

Going from four seats to nine took five charters and 53 endorsements, each on an offline computer and each waiting for the last.

## How many may change

With *n* seats, *f* = ⌊(*n* − 1)/3⌋ may lie and a quorum is *q* = ⌊(*n* + *f*)/2⌋ + 1, so 2*q* > *n* + *f*.

No document is decided by two sets of seats. The old ones agree on the one that brings a charter in, and only the new ones on the next.
So agreement itself needs no old quorum to meet a new one, as it does where servers switch at different moments. Three other things need an overlap.
**The rule is that the *s* seats that stay are a quorum of both charters.**

| Danger | Why it can't happen |
| --- | --- |
| Seats that have left keep their keys, and certify a rival to the handover for a phone that hasn't seen it, or sign a rival charter | With the liars they number *n* − *s* + *f* ≤ *n* − *q* + *f* < *q*. Every old quorum holds an honest seat that stays |
| Newcomers that were vetted together are one enemy's, and outvote the rest | The same sum for the new charter. They can't certify alone, even with its *f* liars. With more than *f* liars in all they could still fork it, so each needs vetting as before |
| Newcomers' servers aren't up, and new keys join no repair until the next draw | Those that stay are a quorum, and a charter waits until that many of them report |

A single step stays allowed whatever it leaves, since one, two or three seats could not grow otherwise.

| Option | Four to nine | Why not |
| --- | --- | --- |
| Any change that both quorums sign | One charter | Five newcomers and one liar are a quorum, and the four founders aren't. No cascade could be repaired for a term |
| A majority stays | 4, 7, 9 | Four are no quorum of seven, so again no repair |
| **A quorum of both stays** | 4, 6, 9 | |

A test checks the rule against the sums for every pair of sizes up to 31.

## Endorsements

A signature covers the seed's new key, so the deals must come first. That makes two passes, and no fewer: a seat that signed before the
deals were fixed would not have checked its share.

| Lever | Charters | Endorsements | Of those, one after another |
| --- | --- | --- | --- |
| Before | 5 | 53 | 53 |
| Several seats | 2 | 21 | 21 |
| And copies that are merged | 2 | 23 | 4 |
| And *q* − *f* dealers in place of *t* | 2 | 20 | 4 |

One honest dealer keeps the key secret, and *q* − *f* > *f*. The key still takes *t* shares, so a thief of online keys needs as many as before.
Only *q* − *f* offline computers that all keep their secrets could foresee draws, where it took *t*. That many liars can already admit any relay.
Whoever merges can choose among the deals, but learns nothing of the key by that.

The list of newcomers has a count of one byte, so none or one is encoded as the `Option` was. Archives and waiting petitions need no second layout.
