# The witnesses' absence rested sound relays

**Seen.** Three drawn seeds (54001245, 61000658 and 61000677), two of them in one sweep of 1,000. In each, most witnesses were killed or paused, and a relay with no fault then rested alone.

**Cause.** A relay that heard no pongs pleaded `CutOff`, and a plea answers for any dispute. The directory let such pleas go if most relays made them. But a relay whose link is in trouble pings twice as often.
So a short outage was noticed only by the three or so relays that were about to be disputed.

| Cure | Why, or why not |
| --- | --- |
| A lower share than half in the directory | Some length of outage falls just under any share, and hostile relays could reach it |
| Witnesses that were away pass on no such plea | One that does is enough. And the relay would still hold its own disputes back |
| The pong's time since the last stall | A busy witness stalls often, so a relay that really was cut off would not plead |
| **Each pong says how long its witness was awake without a ping** | Chosen. The relay pleads only once witnesses bear it out |

The first ping after a cut can then carry no plea. So it says that the relay is unsure, and a witness gives it the hearing that a newcomer gets.

**A wrong lead.** Seed 61000658 failed after the cure too, with `Swamped`. The simulator had been handing petitions to paused witnesses, so they never saw that they had stood still.

**Our first cure rested an honest pair** in seed 72000148, whose witnesses blink all the time. Each hop left the rounds in which it was unsure out of its tally, and the one nearest the obstructor left out most.

**Short pauses.** A pause of 0.1 s also made a relay plead for any batch that was late or missing since, so one beside an obstructor could rest in its place. It now answers only for lateness that ends within a round, or that begins a second spell.

**Tests.** `witnesses_that_are_away_together_bring_no_setback`, `a_short_pause_answers_for_no_batch_that_a_neighbour_has_lost`, and the four seeds.

## Witnesses that stall together, or are cut off

**Seed 73000149.** Eight witnesses paused for under half a round. Their pongs said that they had stalled, but the relay heeded that only for the rule on lossy lines, and took the late pongs for a full line.
No rule now counts a trip in which the witness stalled, which also made one exception needless.

**A partition.** Witnesses that are cut off were awake, so they bore out every relay's `CutOff`.

| Cure, all by argument but the last | Why, or why not |
| --- | --- |
| A witness that misses most relays bears out none | When nine relays of fifteen are cut off, those nine must plead, or honest pairs rest |
| A relay pleads only if it lost a neighbour too | A dead or hostile neighbour supplies that |
| All relays ping at the same moments, so that all plead or none | None of them could then dispute for 32 rounds |
| **A witness counts only the time in which it heard other relays** | Chosen. A cut of ¾ of a round must still be borne out by a single neighbour's pings, so a relay in trouble pings four times a round, where it pinged twice |

The exception by which a `CutOff` reached no later place went with it.

**Tests.** `witnesses_that_stall_together_bring_no_setback`, `a_partition_of_the_witnesses_brings_no_setback_however_short`. Two older tests used a partition of the witnesses to make relays plead, and now pause the relays.
