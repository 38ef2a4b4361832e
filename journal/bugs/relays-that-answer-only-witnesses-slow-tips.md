# Relays that answer only witnesses slow tips past the target

- **Found by** a model reviewer of the tests, who ran `tips_get_past_every_obstructor`. CI leaves that out for its length, and it failed.
- **How it shows.** With five such relays of fifteen and terms of 30 rounds, a tip took 2.7 to 3.5 slots a fragment at the median and 6.5 to 15 at p99, over eight seeds. Five of them miss a target, of 3 or 12. The checker found no promise broken.
- **Cause.** No cascade is open for over half of the run. Such a relay never says that it is ready, so its cascade has its four rounds of grace, and then two probes must fail. That rests it after about 9 rounds, or 13 if it is the entry.
  With ten relays resting there is one cascade, so the five are found one after another as they come back. A rest lasts three terms, which here is only 90 rounds.
- **Why it stays.** What could be shortened is the grace for a relay that hears late of an epoch, or the second failure that a dispute needs. Both are there to keep honest relays from being named and rested, so we built neither. With the default term the target is met.
- **Test.** `tips_get_past_relays_that_answer_only_witnesses`, which is expected to fail.

| The test's scenario | Rounds with an open cascade | Slots confirmed | Slots a fragment, median | p99 |
| --- | --- | --- | --- | --- |
| Seed 12 | 273 of 600 | 47% | 3.4 | 8.5 |
| The same with `deaf`, whose cascade opens and fails at once | 446 of 600 | 78% | 2.0 | 6.0 |
| Seeds 12 to 15, for six terms of the default 900 rounds | Not counted | 89% to 93% | 2.0 | 5.5 to 7 |
- **Gone with the doors.** About one deal in four used to miss. With gateways, 40 deals gave a p99 of 3.5 to 9.5 slots, so the test now runs four and must pass.
