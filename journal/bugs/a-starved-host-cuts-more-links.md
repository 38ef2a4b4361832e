# A starved host gets sound links named and cut

- **Found by** a model developer who ran `small.toml` on four cores before and after a day's fixes, two runs at a time beside other work.
- **How it showed.** 2 or 3 sound links were cut at `9e51dcd`, and 20 to 47 later, with lapses charged. Nothing was lost in silence, and nobody was expelled.
- **How we traced it.** Temporary lines in each relay's log for each step of each batch, and for each long turn of the driver, with its time on a core, in line for one, and blocked.

| Cause | Fix | Test |
| --- | --- | --- |
| After a pause the driver read on until a turn brought nothing. A starved server pauses in every turn and always has more, so its timers ran every 2 to 6 s. Entries closed no batch, and witnesses opened no slice | It reads only what a turn's bounds left over | `a_node_that_pauses_in_every_turn_still_runs_its_timers` |
| Since hindered relays wait longer, many waits reached `r` + 9, and there ended a quarter of a round apart. That is too little to pass back a notice or the answers, so a link upstream was cut | They end from `r` + 8, a round apart | `answers_that_start_back_late_and_are_slow_…` |
| A relay with little to do hardly waits for a core, so it ran out of patience with a busy one. Its own time in a slow disk counted against its neighbour too | The disk's time is hindered time, and lost time makes as much idle time count | The unit tests in the driver's `hindrance.rs` |
| A turn's messages left only after all its inputs, so answers stood behind other batches' syncs | They leave once the turn has taken a step | `the_answer_to_one_slow_input_does_not_wait_for_the_next` |
| A door's turn is bounded by counts, which took a starved relay a round or two | A placed relay's bounds halve while its turns are slow. Side by side, the slowest hundredth of journeys fell from 8.6 rounds to 7.0, and from 11.5 to 9.0 | `a_slow_relay_takes_a_rush_of_callers_…` |

Optimised debug builds, two runs at a time, with other work on the machine:

| Scenario | At `e698fa3` | With the fixes |
| --- | --- | --- |
| `small`, 4 cores | 2 of 5 runs named a sound link, and one cut it | None of 7 named or cut one, or charged a lapse |
| `audit/mixed`, 3 cores | The one run named sound links | None of 3 did. All have late verdicts, as before |
| `audit/starved`, 3 cores | None of 4 named one. The slowest verdicts of three took 26 to 42 rounds | None of 4 named one. The slowest verdicts took 64 to 149 rounds |
| `small`, 8 cores, alone | 99.85% confirmed, p99 1.81 | 99.85% confirmed, p99 1.84 |

## Cost

- A relay that fails with the answers in hand, behind hops that are all hindered, is named up to two rounds later.
- In `audit/starved`, verdicts that only the paused and flooded witnesses can give come much later. With 40 s to settle, three runs left 140 to 526 tries without one. Given its full time, a run
  left none. We did not find which change does this, or that any does: three later runs of one build took 27, 127 and 168 rounds. We took the last fix away from witnesses, to no clear effect.
  In the slowest, the late verdicts that we saw listed were a withholding entry's, and 33 of the run's 23,991 named tries made the tail. Their phones had used up their 30 questions to the witnesses, which leaves only a trace.
  That took about 100 rounds more, most of them after the pauses had ended. From reading, a trace asks for the batch's verdict only after it has waited out up to 62 rounds of `Busy` for the lists, and five more passes of the silent entry.

## What we got wrong

- We took it for a shortage of CPU alone. Without other load, `e698fa3` cut one link and not dozens. One run makes about 1,600 disk flushes a second, and with three at once relays were
  blocked for 4 s in a turn. Then the code with the first three fixes still cut 40 links, and charged lapses. Those fell in repairs, on relays of which the two that we read had stood still for 3 to 5 s, so we take them for absences.
  Each hop now syncs five times for a batch, three of them for its trail. That may be part of the rise, but we did not measure it.
- We first let hindered waits for answers run to their last limit, `r` + 12 to `r` + 15. Verdicts about withholders then came after phones had left their doors.

## What remains

A batch that is held up past its deadlines must get a verdict, which names a link. With the machine's load near 400, two of three runs of `audit/starved` on a build with all five fixes named or cut one.
An entry could spare a slow cascade its empty batches, but every hop holds a round with no batch against the hop before, so we did not try.
`a_batch_that_stands_for_eight_rounds_while_every_hop_is_hindered_costs_no_link` is expected to fail. So is `a_relay_whose_disk_takes_two_rounds_to_sync_for_a_while_has_no_lapse`:
such a relay is charged as absent, since the seats can't tell it from one that is down. No test starves a real host.
