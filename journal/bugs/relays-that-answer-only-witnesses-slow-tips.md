# Relays that answer only witnesses slow tips past the target

- **Found by** a model reviewer of the tests, who ran `tips_get_past_every_obstructor`. CI leaves that out for its length, and it failed.
- **How it shows.** With five such relays of fifteen, a tip took 2.7 to 3.5 slots a fragment at the median and 6.5 to 15 at p99, over eight seeds. Five of them miss a target, of 3 or 12. The checker found no promise broken.
- **Cause.** Not traced, and no fix was tried.
- **Test.** `tips_get_past_relays_that_answer_only_witnesses`, which is expected to fail.
