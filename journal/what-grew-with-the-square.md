# Costs that grew with the square, and limits that were silent

[A thousand relays](a-thousand-relays.md) asked which thread gives first. This entry is about bytes. All figures are from the simulator, which counts them exactly.

## Directories

A witness sent each whole directory to a third of all servers, and each relay sent it to its eight neighbours. `upkeep::directories_at_full_size` counts one draw, with nine seats and 40 newsrooms.

| Design | A witness, at 300 relays | At 1,000 | A relay, at 1,000 | |
| --- | --- | --- | --- | --- |
| Whole directories | 5.4 MB | 36.6 MB | 736 KB | Measured |
| Deltas to the same servers | 1.7 MB | 14 MB | 290 KB | Calculated for 1,000 |
| Names, and each server fetches a delta from one witness | 0.6 MB | 4.6 MB | | Calculated. It still grows with the square, and every repair waits for a request |
| **Deltas up to 2 MiB, then names, and neighbours fetch from each other** | 1.7 MB | 2.1 MB | 24 KB | Measured |

A repair's delta is a kilobyte or two, so it fits the allowance for every server, and goes out from *f* + 1 witnesses exactly as before. Only a large network's draw uses names, and that is agreed rounds ahead.
On links of 20 to 60 ms, the last of 1,000 relays was sent a draw 0.25 s after the first.
A draw's delta is 35 bytes a relay, and 32 of those are its new key. So nothing is left to compress, and past about 10,000 relays the 2 MiB would seed too few.

A wrong measurement: we first timed the spread by the relays' `epoch`, which is the running one, and got the same half second at every size.

## Keys

Any change to a witness's ring had every server fetch all of it. `upkeep::keys_at_full_size` counts what each sends and gets for a day's change.

| Newsrooms | A replica, before | After | A relay, before | After |
| --- | --- | --- | --- | --- |
| 40 | 143 KB | 12 KB | 125 KB | 10 KB |
| 150 | 552 KB | 11 KB | 461 KB | 39 KB |

The replicas' gain is from following only their own mailbox, which is all that they ever read. The relays' is from naming what they hold. A name includes its mailbox, so no newsroom can grind one that hides another's key.
A relay needs every mailbox's key for its noise, so its cost still grows in step with the newsrooms.

## A busy mailbox's pools

At 100,000 cells a replica pooled what it had, to bound its memory. Each reached that number at another slice, so the three made different pools of nearly the same cells. They copied each other's, the desk fetched them all,
and each new pool of a period made it read the earlier ones again.

| Option | Why not |
| --- | --- |
| A higher limit | A flood may spend six hours' ration at once, which is 13 GB |
| Shorter periods under load | Phones and desks count on a period's length, and replicas would have to agree on the load |
| **Unlisted runs, merged when the period ends** | Chosen. It reuses the merge of hours, and writes such a period twice |

At 1,870 cells a second for 212 s, a desk fetched 1,732 MB before and 294 MB after. Part of that fall is the unfinished second period, which used to be listed early. Over two whole periods it now fetches 647 MB of the 646 that are stored.
A request to pool at once still lists each replica's own runs. So an unlock or a command in a very busy period fetches that one period several times.

## An open desk's upload

`upload::an_open_desk_sends_a_hundred_megabytes_an_hour` measured 1,062 MB an hour before, and 394 now. The aim of 100 is missed.

| Option | MB an hour | Letters that must wait before a period can show |
| --- | --- | --- |
| 16 MiB of table, 1 of letters and 1 of note, to each of three replicas | 1,062 | 512 KiB |
| **The table goes to one replica, and the others copy it** | 394 | 512 KiB |
| That, with a least table of 4 MiB | 142, calculated | 128 KiB |
| That, with a least note of 256 KiB | 98.6 | 128 KiB, or 13,000 marks in place of 52,000 |

A table that just fits its letters grows in the very period of a reply. So sizes are now chosen once a day, at twice the need. A desk with over 512 KiB waiting used to show a period at every doubling, and now does so only if
one day adds as much as waited, and 256 KiB at the least. The price is that its first doubling comes at 256 KiB, though that shows only a day.

We first took all the levers, and met the aim. But a quiet desk that wrote 64 KiB in one day could then show a period, which 0.6.0 hid. That bought speed with privacy, so we put both floors back.
The losing design is two constants: `USUAL_LEN` of `4 << 20` in `editions.rs`, and `256 << 10` in `notes::least_len`.

We thought of holding such replies back until the next day, which shows nothing and is too slow. Sending only a table's changes is impossible: it is uniform under a fresh salt, which is what hides its hits from the mailbox.
Notes still go to all three replicas, since a tip is shown only when two have synced one.

## The ration, the batch and the noise

`mailbox_cells` is a new field under rules 6, and earlier rules read as 512. The lab had counted any answer as a confirmation, and a refusal is an answer. With a ration of one cell a second, a run in which every packet is answered now scores 78%.
A replica starts with six hours' ration saved, so a short run at the default shows no refusals at any load.

`max_batch` was fixed because drivers size their buffers from the genesis. They now grow when a directory asks for more.

Noise stopped at 252 packets a hop. To raise the range of `relay_loops` would have left every coalition to notice that it must. So 256 now means "all that is needed", and the builder writes the number into each directory,
where the judge reads it as before. At 512 mailboxes five hops' noise would fill a 50 Mbit/s line by itself. So it may take a third, which is 186 mailboxes, and the next newsroom is refused until `least_line` is raised.

Full noise has a price. Three cascades on 50 Mbit/s lines carried 1,000 packets a second for 40 s, once for each size, and confirmed them all:

| Newsrooms | A relay's bytes a packet | p99 wait, rounds |
| --- | --- | --- |
| 40 | 3,336 | 1.9 |
| 150 | 6,556 | 3.5 |

The limit binds only a new newsroom. A new seat, or a charter that lowers `least_line`, can still leave each mailbox under five packets a hop, and nothing says so.
