# Blame that asks nobody to diagnose itself

**This design lost, and the pleas stay.** It was to be kept only if it was no worse on the sieges, under obstruction and on anonymity. It confirms 93.2% of `obstruction-third` where pleas confirm 96.0%,
gives an enemy a whole cascade 1.63 times as often as chance where they give 1.46, and misses the floor for the worst obstructor. Seven fault tests also had to be loosened for it. The code is
[`losing-designs/blame-without-diagnosis.patch`](losing-designs/blame-without-diagnosis.patch), and the paths below are that patch's.

Two of its rules look worth taking by themselves, and neither has been tried so: the free shared outage, which is the likely reason that no honest relay rests in `flapping-site`, and that only a dispute cuts a link.

## The problem

A relay guessed whose fault a failed link was. It watched its own naps, the delay and loss of its pongs, and what it had been doing during each wait.
It then pleaded a setback, kept an excuse in hand, or waived a cut. Each wrong guess brought another exception, and sound relays still rested:
43 of 60 at once, when outages of 40% went through them in turn.

## The design

| Rule | Where |
| --- | --- |
| A link that loses a batch, or keeps being late, brings a dispute. Lateness in an overload counts for nothing | `relay/src/blame` |
| If *f* + 2 witnesses missed an end, it has a lapse and the other owes nothing | `directory/src/attendance.rs` |
| Otherwise each end rests by its own count: 32 rounds, doubled for each partner in a day | `directory/src/build/rests.rs` |
| Lapses that aren't free go on the same count. An outage that a tenth share is free once in three days | `directory/src/build/charges.rs` |
| A lost batch cuts a link only if an end has disputed it | `directory/src/disputed.rs` |

The last replaces waivers, and a witness's watch on its own pauses. We had [turned it down](waivers-and-detours.md) only because a relay with a setback signed no dispute.
It should also end the cuts of sound links in a provider's outage. We guessed that inquiries about old batches caused those, and 15 simulated runs of the old code didn't show one.
So the cause is still a guess, and the test shows only that an undisputed loss cuts nothing.

| Lines | Added | Removed |
| --- | --- | --- |
| Relay | 163 | 1,103 |
| Witness | 9 | 163 |
| Protocol, signer and follower | 46 | 112 |
| Directory | 531 | 360 |
| Auditor | 331 | 50 |
| Specification | 61 | 108 |

The auditor keeps the old rule for old archives. A relay is still *strained*, but only to ask less and to overlook lateness. It tells nobody.

## Both designs

All are simulated, one run each. Other changes to the program came between the two columns.

| | Pleas | Witnesses |
| --- | --- | --- |
| Flapping sites: most honest relays resting at once, of 60; suspensions | 43; 14 | 0; 0 |
| There, cascades that carry; rounds to a verdict | 5.6; 9 | 8.9; 9 |
| `siege-small`: confirmed; p99 in rounds; honest relays resting | 99.90%; 2.06; 5 | 99.90%; 2.11; 9, with plain doubling |
| `siege-sly`, likewise | 99.72%; 2.66; 5 | 99.76%; 2.70; 7, with plain doubling |
| `obstruction-third`: cascades; confirmed; hostile share of places | 3.8; 96.0%; 2.6% | 5.2; 93.2%; 5.3% |
| Two obstructors of 15 at full size, for 90 rounds: cascades | At least 1.8 | 1.73 |
| 60 and 100 obstructors of 300 for a day: cascades that carry | 35.9 and 19.9, [on whole nodes](a-day-of-terms.md) | 43.3 to 44.6 and 27.6 to 29.7, on the builder alone |
| 20 of 60 for four hours, with plain doubling: cascades; packets delivered | 4.1; 99.1% | 6.7; 97.3% |
| Hostile share of those that can serve, if they pick on tired neighbours | 33.3% at most | 33.8% |
| Both ends of a cascade, against chance, for an enemy that spends its short rests | 1.05, and 1.25 if it gives up single ends | 1.02 and 1.27 |
| A whole cascade, likewise | 1.46 | 1.63, with 2.1 allowed |

So more cascades carry, and honest relays rest far less. The price is that an obstructor comes back to break more cascades in its first hours.

## Plain doubling lost on anonymity

The plan had rests of 32, 64, 128 rounds and so on, and no reset was to make a rested pair's cascade again. The table gives both ends of a cascade against chance,
for the same two enemies, over 150 terms.

| Design | Keeps single ends | Gives them up |
| --- | --- | --- |
| The plan | 1.23 | 1.72 |
| The plan, with one rest of 32 for each relay | 1.28 | 1.64 |
| Resets restore the five | 1.15 | 1.53 |
| That, and no rest pays for a new cascade | 1.08 | 1.30 |
| Resets restore the five, and a second rest lasts until the draw: a first of 32 | 1.02 | 1.26 |
| A first of 64 | 1.03 | 1.28 |
| A first of 128 | 1.14 | 1.43 |
| A first that lasts until the draw, as a long rest always could | 1.19 | 1.19 |

A cascade that stays broken through resets lets an enemy keep what it has steered. So a reset restores the five, and only reorders the middle three to part the pair.
A rest ends before the draw only if it is the first of its term and shorter than a stint. That cost 1.4 of 46 cascades with 60 obstructors, and 1.6 of 31 with 100.
An enemy has two such terms a day, where it had one.

## What else we changed or left

| What | Why |
| --- | --- |
| A mate that was gone for three rounds also answers for a dispute | While no document could be agreed, two sound relays before it disputed each other |
| A second lapse within 32 rounds isn't free | A relay that drained and stayed kept its cascade down for 20 rounds, and now does for 10 |
| A relay disputes no batch that it slept through | If every server stands still, no witness misses anyone |
| Tallies start again if an epoch between lacked the cascade | A reset brought five back with the points of their outage, and three pairs rested in the flapping run |
| A crowded cascade was too narrow a test of overload | On lines of 3 Mbit/s, sound pairs rested in two runs of three. Strain, spent credit and the rounds that a notice closes now count too |
| Tallies still count rounds, and not batches | Not tried. A slow relay whose cascade keeps changing still never rests |
