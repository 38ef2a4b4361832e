# The slots that faults and enemies cost

## The problem

With [rides](rides.md), a mass failure was the largest cause of slow slots, and relays that are slow on purpose came next. A slot's rides all went to one cascade that the directory fixed.
After a kill that cascade was dead 46% of the time, and against dawdlers it was slow one time in five. Repairs took six rounds, in which half the cascades carried everybody.

`slow_slots` says which fault a slow slot met. We added `slow_slots_by_ride`, which says why no ride saved it.

## Where a ride goes

The limit is that an enemy may put a chosen phone in a wholly hostile cascade at most 2.1 times as often as chance. Only the first and last rows were built.

| Design | Times chance | Why, or why not |
| --- | --- | --- |
| [One public list for each slot](losing-designs/one-list-of-rides.patch) | 2.01 | The enemy forces a ride only when it helps, so one cascade uses up the whole limit |
| A secret choice among six or eight | About 3 | It forces a ride only when its cascade is among them, which phones can afford |
| Slow cascades are listed as closed, or lose their lanes in the directory | Over 2.1 once 4% are | First tries move too, so slowness would buy a larger share |
| **A secret draw among all, which avoids up to a third of the cascades** | 2.02 | It must force every ride blindly, and a phone earns at most two in three slots |

The bound is now an average. A phone that has saved rides can be given four times the chance in one slot.

So the rule for slow relays is that witnesses call their cascades *troubled*, and rides avoid those. It blames nobody, and so no timely relay.
We turned down [points in proportion to the delay](the-trip.md) on paper: after a kill the surviving cascades are slow for honest reasons, and resting them would feed that.
The price is that a dawdler which is often moved never rests, and costs its phones an upload in each slot.

## Finding the dead

Three rounds of silence must stay free, since honest machines pause. But a dead process's host refuses a call, and a paused one's takes it. So a witness calls a relay whose ping is overdue.
One refusal has it call them all, since a repair that missed some would place them again. Hosts that lose power refuse nothing, so many silences together count too.

## What each change gains

215 relays in 43 cascades carry 60 lanes, with room for 3.2 each, and 25 relays are killed. The figures are in rounds' worth of slots, from one simulated run each. One round is 0.77% of the siege.

| Program | Unconfirmed | Slow | The repair starts after |
| --- | --- | --- | --- |
| Secret draws and nothing else, on an earlier program | 0.55 | 0.64 | 6 rounds |
| That, with troubled cascades and calls to the dead | 0.31 | 0.35 | 3 |
| That, and a full first ride no longer calls off the second | 0.20 | 0.34 | 3 |
| **As shipped,** with pings spread over the round, and longer ticks | 0.07 | 0.36 | 2 |
| As shipped, but for troubled cascades | 0.12 | 0.48 | |
| As shipped, but for calls to the dead | 0.23 | 0.45 | |

We did not measure the secret draw against the fixed list by itself.

The preference for cascades with fewer lanes made no difference in that run: 99.27% confirmed with none, 99.24% with one light cascade first, and 99.31% with all of them first.
[A model](losing-designs/moves.py) of first tries alone, over 33 to 50 cascades, does show one. So a mover still tries one light cascade.

| First tries that find no room | None | One | All |
| --- | --- | --- | --- |
| Whole lanes move, room for 3, 5% closed | 0.89% | 0.41% | 0.36% |
| Thirds move, room for 2.66, 15% closed | 0.84% | 0.40% | 0.41% |
| Thirds move, room for 4, 46% closed | 1.33% | 1.09% | 4.36% |

## The sieges, simulated

Each ran twice as written, before and after the first and last mends below, and kept every promise with no limit on settling. The starting program did not run them to the end.

| | Confirmed | p95 | p99 | Uploads a slot | Largest causes of slow slots, in the second run |
| --- | --- | --- | --- | --- | --- |
| siege-small | 99.90%, 99.89% | 1.26, 1.26 | 1.98, 2.00 | 1.06, 1.07 | The kill 0.19%, never accepted 0.04% |
| siege-sly | 99.54%, 99.61% | 2.02, 2.03 | 2.78, 2.82 | 1.32, 1.32 | Dawdlers 1.10%, never accepted 0.39%, the kill 0.31% |

siege-long ran once, before those mends, and has no report. We stopped it 275 rounds after its load, at 20 GB, while it waited for the next draw to punish eight cheats. By its progress lines, 781 of 5.2 million slots were given up,
2.8% rode, and every message was shown. The p99 was under 2.5 in 98 of its 100 periods, all but the two at the kill.

On three seeds, overload-third confirmed 1,681, 1,896 and 1,569 a second in its spike. Without rides it confirmed 1,711, 1,869 and 1,718. So **rides still cost about 3%,** though that is less than the seeds differ by.
Those runs ended 44 s after the spike, with messages unshown.

## What we got wrong

- **Rides fed a network that was slow everywhere.** On 117 machines that were short of processor time, a quarter of the slots rode, with one or two new calls each, and the siege confirmed 84.8%.
  Earning does not prevent that: it allows the most rides when half of the batches stop. The simulated sieges have no lines or computing, and showed none of it.
  A door now waits twice as long while most cascades are troubled, and a ride calls one door. Neither was measured by itself. The next siege, with other mends too and on more and faster machines, confirmed 99.77% with a p99 of 2.27. An enemy that troubles most cascades can bring that wait about.
- **Secret draws have every door talk to every entry.** We have not measured what those small messages cost at full size.
- **A ride can't make a slot prompt unless a trip takes under about 0.65 rounds.** On those machines it took 0.8 or more even when nobody cheated.
- **A draw put every relay's ping at the same moment,** so a kill just after it went unseen for a round. Each relay now moves to a moment of its own.
- **Troubled cascades were often not sent.** A bulletin that was signed again only for its time took them in, and they then weren't news.

## The simulator's speed

A simulated siege-small has no one large cost: curves take about a sixth, the allocator as much, and most of the rest is polling 300 relays for one input each.
A hundred ticks a round, in place of 4,000, took the run above from 77 to 54 s. It also raised the median wait from 0.72 to 0.96 rounds, which is near that of real machines.
The full siege for 1,100 rounds has 500 million packets, which is days of processor time. It was run only at a hundredth of its load.
