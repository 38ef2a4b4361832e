# The width follows the load

**Problem.** The charter fixed the lanes. For two million readers `coalition size` picked one, so a breaking story overflowed one cascade while the rest stood idle. Sixty lanes gave
batches of 20 phones at night. And a lane whose cascade was closed went down a public order until it found an open one, which we suspected could be steered.

## The old order was a leak

We ran the earlier order at `lanes = 1` with 60 cascades, through the Python client, which the vectors hold to the same rule. The figure is how often a phone's packet went to a wholly hostile cascade, against chance.

| The enemy closes | A fifth hostile | A third hostile |
| --- | --- | --- |
| Cascades in which it has a relay, by withholding grants | 2.8 | 7.1 |
| Any cascade, by flooding | 60 | 59 |

## Where a packet goes

All of these are from `lanternwire-lab anonymity --trials 300`, with 60 cascades and a third of the relays hostile. The aim is 2.1.

| Option | Against chance | |
| --- | --- | --- |
| An open-ended order, with grants withheld | 6.77 | Now a control |
| **One understudy**, likewise | 1.86 | |
| The same, if any cascade can be closed, at widths 3, 12, 48 and 96 | 2.01, 2.02, 1.98, 1.99 | |
| Rides that skip every closed cascade, as before | 26.7 | Now a control |
| Two rides at width 3 | 2.92 | The enemy knows which cascades will be in use, so it forces only rides that it may see, and earning them rations nothing |
| **Rides avoid a third at most. With idle cascades there is one, which avoids none.** Widths 3, 12, 48 and 96 | 2.00, 2.00, 1.60, 2.03 | |
| A wake of two slots with its free ride, at width 60 | 1.75 | |
| Understudy and rides together, at those widths | **2.98, 2.97, 2.58, 3.01** | Missed |

The two gains add up, and we found no way round that. The understudy is public, so the enemy closes a cascade only in the rare slot in which that pays, and no allowance can ration it.
Sending rides only to the same two cascades would give 2.0, but they would then be of no use when both are closed. An understudy that is drawn after the listing is final might do it, and is untried.

The price of the bound is that a ride can now meet a closed cascade. When four cascades in five are closed, arithmetic gives 36% of first tries a way, and 20% to 30% of rides. Before, all had one. That lasts until the repair.

**Rides on a narrow network** could also have been drawn from all cascades, which the enemy can't foresee. With 50 wakes a second and four cascades in five closed, a rider then shares its batch with 15 phones. In a cascade that is in use it has 630. So none goes to an idle one.

## Three packets

A slot's lanes are a third of the ring apart, so the same three go together for all their phones. With lanes *l*, *l* + 1 and *l* + 2, only a third of a batch would share the other two.

| Suspects left by a wake's six linked packets | 2,000 wakes a second, width 12 | 50 a second, width 3 | 50, flooded to width 96 |
| --- | --- | --- | --- |
| Lanes drawn apart | 1 | 10 | 1 |
| **One number** | 2,005 | 201 | 11 |

Two linked wakes leave one suspect whatever we do. A group's lane is a number below 61,440 that each directory reduces, so a cold phone that meets a new width in mid-call needs no new group.
Of 2,400 phones that stay awake as floods come and go, 21 stay together through ten slots. If each width dealt the lanes anew, one would.

With each packet taken as one slot of a phone off screen, broken mailboxes that count, and are told the wake, rank three pieces first of 20 in 10.4% of trials by day, 11.0% at night, and 31.0% in that flood. A flood thins the night's crowd and lowers `stored_share`, and we know no cure.
Phones that send one packet a slot lose a little by three lanes in place of one: ten pieces with forced rides come first in 17.7%, where they did in 16.5%.

## More lanes than cascades

Whole lanes gave a quarter of the cascades twice the load after a repair that left 48 of 60. Groups are now laid evenly round the ring, so loads differ by one group at most: 7 or 8 there. This parts lanes at the seams, as parts already did.

## How the seats decide

The width is the directory's own `lanes`, so phones parse nothing new. A report holds its seat's demand as an item, and an early epoch is a repair with nothing to mend. These choices were reasoned, not measured:

| Choice | Set aside | Why |
| --- | --- | --- |
| Thin lines are judged by the charter's `least_line` | Widening on refusals | Any hostile hop can grant little room, and so would thin the crowds with no flood |
| A rise is allowed for only once the load calls for more lanes | Always | A load that steps from nothing to a calm level would start four times too wide |
| Seats report as the next round begins | At once | It costs a round, but leaves agreement as long as a repair has |
| Narrowing after 30 quiet rounds | Only at a draw | A surge would leave an hour of small batches |
| `stored_share` stops at a tenth | A level download at every width | The busy network's figures were measured at a tenth |

No repair may start in the last `lead_rounds` of a term, so a surge that begins then waits up to about ten rounds for its lanes.

In the simulator, a step from 40 to 500 packets a second on lines of 2 Mbit/s loses over 40% for its first two rounds, and under 0.1% from the fourth.

A network founded with one lane and six cascades, on lines of 100 Mbit/s, was given 217, then 2,170 and then 4,340 packets a second, for 64 s in all. It went to three lanes and then six, and confirmed all 169,149,
with a median batch of 2,914 and a p99 wait of 2.64 rounds. Twice that load, or a run of 140 s, needs more memory than the simulator had. A first try used only two of the three lanes,
because the lab derived its phones' lanes from their phases.

The lab keeps every cascade in use in scenarios whose load stands for a larger one, such as `siege-small.toml`. So most fault tests don't run on a narrow network.

## Idle cascades

A cascade that no lane is using gets one loop from each hop in place of four, and none from witnesses. Its relays then hand their links 9, 12, 13, 13 and 17 GB a month, from entry to exit, with nine seats and ten newsrooms. TLS and TCP are left out.
Lanes move round the ring, so on a narrow network each relay also has its turns.

Noise for every batch with any packet would let one packet into each of 57 idle cascades bring 70,000 of noise, which desks must fetch. No phone sends to a cascade that is neither a lane's own nor its understudy, so only an understudy's packets bring noise.
