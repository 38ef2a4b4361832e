# Bringing closed cascades back within an epoch

## The problem

In `siege.toml` most cascades close and stay closed until the next draw ([overload.md](overload.md)). With the default
epoch that is up to an hour. Most of them hold four sound relays and one that is convicted, silent or dead.

## The first design

An early epoch is the only way to place relays anew, so the question was what it should place.

| Design | Wholly hostile cascades, against chance | If the enemy can also stop chosen honest relays |
| --- | --- | --- |
| No early epoch | 1 | |
| A new draw, up to six times a term | 2.71 | Not measured |
| **A repair, up to six times a term** | **1.02**, or 1.75 if a tenth of the honest relays fail after every draw | 5.58 |

These are from `lanternwire-lab anonymity`, with a third of the relays hostile.

The plan was a new draw, allowed once enough cascades hold a relay that the next document will leave out, so that the
enemy would pay in relays for each one. That price is almost nothing. A relay that stops pinging is left out, and is
back at the next document. The enemy takes eight away, draws until it holds a whole cascade, and then keeps that draw.
So the redraw was never built into the authorities. It is kept as the experiment's control.

The first repairs kept the draw and filled its gaps from spares and from cascades that they took apart. An honest relay left
a running cascade only by failing, so the enemy had nothing to buy. This also let the threshold fall from the planned
quarter or fifth to a tenth, and spared the authorities from having to prove the damage: a needless repair costs
phones a download and no more. It takes a quorum of reports like any epoch, which settles what two liars can do.

It has a price that the redraw doesn't. About two cascades in each draw have four hostile relays, and when the fifth
fails its place goes by lot. An enemy that can flood chosen relays off the network does better under repairs than
under redraws. We took that because the redraw's gain needs no attack at all and happens in every term.

## Spreading

That 5.58 was too much, and a lone closed cascade waited for the draw. [`losing-designs/repairs.py`](losing-designs/repairs.py)
compares five designs over 8,000 terms of six repairs. The figures are wholly hostile cascades against chance, for the better of
an enemy that goes on and one that stops once it has one. They are good to about 3%.

| Design | It takes 8 of its own away | It also stops each lone honest relay | It stops 10 where it has three or four | 30 |
| --- | --- | --- | --- | --- |
| Fill each gap where it is | 1.05 | 7.76 | 8.41 | 30.1 |
| The same, once a term for each cascade | 1.03 | 6.01 | 8.04 | 8.65 |
| Deal the broken cascades again | 1.61 | 9.49 | 13.3 | 30.2 |
| Deal each again with four working ones | 1.52 | 1.95 | 1.97 | 3.14 |
| **Spread their relays over the working ones** | **1.51** | **1.11** | **1.14** | **1.46** |

No way of filling from the free relays can work. An enemy that stops the honest relays of its best cascades makes the free relays
all its own, and nine in ten of them must carry again. A limit on refills leaves the first one, which is one chance in three.

Spreading puts each of four hostile survivors in another cascade, where it completes a hostile five only if it takes the place of
a lone honest relay: 0.8% each. And the enemy can't both break its best cascades and have them as hosts.

It has a price that filling didn't: the enemy gains by taking its own relays away, about 5% of chance for each. I had guessed that
[charges](charges.md) would cancel that. With six lapses a term and four relays suspended, which it can keep up, the shipped code still gave 1.32. We
took it because the worst case matters most. Leaving two survivors together would, by arithmetic, save a third of that and give the stopper 1.55.
[Attacks, one by one](attacks.md#placement) has the shipped code's figures.

Three things followed:

- **Each repair starts from the last directory.** Starting from the draw would give the enemy a fresh deal of every moved relay for one
  lapse. Relays that come back are free relays like any others, so a minute's outage still costs no more than a minute.
- **Repairs ignore cuts, and cuts stand for 4 draws.** Two ends meet again in one draw of 200, so 24 draws protected little, and their
  1.58 would have multiplied these figures.
- **Twelve a term, and small damage never takes the last in hand.** 300 weekly reboots are about two repairs an hour.

Damage in the last 19 rounds of a term, or just after a document, still waits up to 19 rounds, because no epoch is shorter than 10.

## The siege, under the first design

`siege.toml` in the simulator with 5,000 phones, a 400th of its rates and 12 hostile clients. These are single runs of
one build, with the repairs of `4b017a3` and only the threshold changed. Open cascades are counted over the spike's 120 rounds.

| A repair must gain | Fewest open | Mean | Rounds under 30 | Accepted tries a packet | Tries that ended in a verdict | p99 wait, rounds |
| --- | --- | --- | --- | --- | --- | --- |
| No repairs | 9 | 34.1 | 25 | 1.074 | 10,935 | 3.09 |
| A fifth | 13 | 35.0 | 25 | 1.070 | 9,907 | 2.88 |
| A tenth | 20 | 38.9 | 5 | 1.047 | 6,574 | 2.80 |

Open cascades in each round, from just before 30 relays are killed:

```text
no repairs  35 29 15 13 14 14 14 11 12 13 12 14 14 11 10 10 10 14 11 11 12  9  9 11 11 11 46
a tenth     48 38 22 21 20 22 23 42 39 38 36 34 34 34 32 32 31 31 31 31 31 31 31 31 31 31 43
```

The repair starts six rounds after the kill: three or four to miss the relays, one to be sure, and two of notice. The
siege's epoch is 50 rounds, so the run without repairs is rescued 25 rounds later. With 900 it would not be.

With a fifth, the only repair was agreed two rounds after the kill, before the dead had been missed, and placed them
again. The next would have been allowed ten rounds later, too near the draw. That can happen at any threshold, and
then costs ten rounds, or up to a sixth of a term if repairs have been frequent. Repairs can now follow each other two rounds apart:
`a_relay_that_dies_as_a_repair_is_agreed_is_left_out_of_the_next_within_six_rounds`.

The run with a tenth failed one check. A relay that garbled answers sat beside one that filed false notices, and was
not expelled. Five relays with those two cheats fail in the same way with repairs turned off. The garbled batches
had already ended in a notice, so no sender got the answers; the lab's garbler now skips such batches (`b87bb58`).
We have not run the siege again since.

With 40 of 100 relays cut off for 15 rounds, open cascades went 20, 4, 12, 20 with repairs and 20, 4, 20 without, and
the p99 wait fell from 5.7 rounds to 3.9. The return to 20 came seven rounds later with repairs.

## What we got wrong in the first design

- **A repair that starts from the last repair** would turn a minute's outage into an hour's loss, since the cascades
  that it took apart could never return. Each starts from the draw, which the record now keeps.
- **The first version gave cut links back** (`fd2920d`), in cascades that it had no need to take apart. Swapping a
  relay out would let a false notice evict the one honest relay, so it reorders the middle three instead.
- **Repairs make new links to cut.** With those cuts standing for 24 draws, steering by cuts rose from 1.58 times
  chance to 2.59. They now stand for two draws, which gives 1.52.
- **Recovery of votes relied on agreement having a fixed time.** See [vote-recovery.md](vote-recovery.md).

## What stays closed

Ten relays that file false notices and five that ignore batches keep about 13 cascades closed under any draw. Placing
relays with many cuts together would confine them to three, and would hand the enemy whole cascades for the price of
some notices. So draws and repairs ignore who cuts.

Those cascades also make the rest flap. While a third are closed, cut cascades reopen, lose a batch and close again,
which shows as a jump of 5 to 10 open cascades for a round or two. The back-off spaces the jumps out, and each new
epoch starts it afresh. We left that rule alone: it is what ends an outage when no quorum can agree on a repair.

The ration, the ten-round epoch and the cuts that repairs ignored have since gone: see [rests.md](rests.md). A repair now starts from the draw
once in 100 rounds: see [fishing.md](fishing.md).
