# A new exit gave up on its first slices

Half of this is fixed, and half is open.

- **Found by** a model that was mending verdicts, in the simulator: one newsroom, rounds of 2 s, lines of 1,000 Mbit/s and a full load from the first round.
- **How it showed.** The exit gave up on the first round's slice, so verdicts named a sound mailbox and phones sent those packets again. It then took the mailbox to be down, waited only a quarter of a round, and often gave up on the next two slices too. Nobody rested, no link was cut, and every message arrived.
- **Cause.** An exit waits for a round, and for what the bytes would take on the charter's line. On a fast line that adds under 0.1 s. A new connection needs several round trips to reach its rate, and neither way had been readied.

## The way out, which is fixed

An exit readies its links with padding. It guessed a slice as a batch over all the mailboxes, though the witnesses' take only loops. With one newsroom and four seats that gave 0.8 MB. Side connections open only above 1 MiB, so
the padding warmed the main connection, and the real slice then took four cold ones.

A newsroom's guess is now a batch over the newsrooms. No wait is longer, so no cheat gains. It costs more padding at a placement: a batch's worth for the newsrooms together, and the same as before for witnesses.

| Round trip, packets a second | The first slice took | Then | Runs that name the mailbox | Then |
| --- | --- | --- | --- | --- |
| 100 ms, 750 | 1.54 s | 1.07 s | 3 of 3 | 0 of 3 |
| 100 ms, 1,000 | | | 3 of 3 | 0 of 3 |
| 100 ms, 2,000 | | | 1 of 1 | 2 of 2 |
| 150 ms, 500 | 2.20 s | 1.45 s | 1 of 1 | 2 of 2 |
| 200 ms, 500 | 2.42 s | | 2 of 2 | 2 of 2 |

`a_new_exit_gives_up_on_none_of_its_first_long_slices` failed before the fix.

## The way back, which is open

The answers are 0.4 times as long as the slice, and come on one connection that no padding has readied. At 100 ms, 670 KB took 0.7 s. At 150 ms, the mailbox answered with 0.63 s left, which was too little.
`nor_does_one_whose_mailbox_is_over_a_tenth_of_a_round_away` is expected to fail. With rounds of 4 s, the finder's run at 200 ms named nobody.

| Option | Result |
| --- | --- |
| Send no second copies, in case they hold up the first | Tried. It changes nothing: 6 of 6 still fail |
| Wait while the slice or its answers move | Not built. A hostile mailbox could trickle, and hold up every batch of every cascade until its limit |
| Have mailboxes pad towards exits | Not built. It is probably right, but each replica would pad to up to 60 exits at every draw, which needs measuring on real lines |
