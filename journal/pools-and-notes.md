# Pools and notes

## The problem

A replica stored a tip as fragments under one name, and cover as nothing. So a broken mailbox knew which packets were a tip's, and with an observer it intersected their batches.
For a phone that is awake for one slot in ten, ten packets left one suspect. Padding every write to the size of four fragments hid a short tip from the links, and not from the mailbox.

Now every phone sends cells, and a replica can't tell them apart. That multiplies what it stores by thousands: gigabytes a day, where it held a few megabytes a month.
The old design listed and indexed each record, at 150 bytes of memory, and the desk kept a cursor into each replica's order of storing. Neither survives that, and the order dated each tip.

## What a pool replaces

| Option | Why not |
| --- | --- |
| A period's pool lists the slices that it holds | Up to 2,880 ids a period. It would only spare a returning replica's pool from being called late, and hiding that pool until it is merged does as much |
| A pool's name covers its parts | Two replicas with the same cells and different histories then have different names, and a desk fetches a day twice |
| Reading a merged pool marks its parts as read | One broken replica lists an empty pool with true parts, and hides every tip in them. A hash of a multiset would catch that, at the price of a new primitive |
| **The name covers the span and the cells, and parts are each replica's own word** | Chosen. Replicas converge without speaking, and a desk needs two replicas' word before it counts a merge as read |

In the test of 160 tips through merges and four lockings, the desk fetches under 1.1 times the bytes stored, and replicas that miss nothing copy no page.

Spans first had to divide each other, which 900 rounds and 48 don't. Cutting each span where the next larger one ends needs no rounding, and keeps every pool inside one era.

Merging a span as soon as it ends makes a desk that works office hours fetch yesterday again each morning, about 1.7 times the traffic by calculation. So a merge waits for as long again as its span.
The price is that a seized replica shows hours for up to two days, and periods for up to two hours.

## Late pools

An opener in a late pool may have pieces in any later pool. To go back only when it does would tell the mailbox so. The desk therefore always goes back, and the work was to make late pools rare and cheap.

- The first version marked every overlapping pool as unread. Two pools of one period then sent each other round for ever. A pool that is read *again* now makes no other stale.
- With that, 200 pools of one period still took quadratic time, since stale and unread ones came in order of name: the test had shown 117 tips when it gave up. Unread ones now go first.
- The last eight pools stay in memory, so the usual case, a replica that cut a period with one slice fewer, costs no second fetch.

The second pass needs a pool's pieces again. Fetching it twice doubles a fortnight's catch-up, and fetching only the wanted pages shows which are a tip's. So a large pool's pieces wait on the desk's disk, with 16 bytes of memory each.

## Pooling at once

`desk list` has always shown every tip that was stored when it began. With periods it would either miss one or wait for up to 192 s. A desk can therefore ask for the present period to be pooled.
Whoever has the desk's keys can so time a tip's pieces to the round, as they could before. An honest desk that stays open never asks, except when it is unlocked or given a command.

## The note

The note was to be sealed to the reading key. A desk that takes a newsroom over lacks that, and would show every tip that phones send again as new, which marks had prevented.
So it is sealed under the root key, and holds the same keyed marks. Those of earlier releases go into it unchanged. Letters with their keys will need a second layer, under the reading key.

A note that names only the notes it replaces comes back from every replica that missed one. A writer's number and a serial cover all of that writer's earlier notes in 16 bytes.

A floor of 1 MiB is 44 kbit/s to each replica at the usual period, and a hundred times that on a test network. So the floor follows the period's length.

## Replicas that are all put back

Nothing on an old disk says that it is old, and the desk may have been locked since before the copy was made.

| Option | Result |
| --- | --- |
| The desk notices that its last note is gone | Misses a copy that is newer than the desk's last visit, which is the case in the test |
| Any time for which two replicas were both down counts as a loss | Every power cut and upgrade would replace the card, and have phones send again |
| **Witnesses remember each replica's count of writes** | Chosen. It tells an old disk from an outage, for one message of 26 bytes a round to each witness |

## Old disks after empty ones

The desk gives empty disks new keys for the mailbox's layer, and those outrank the old ones. If the old disks come back, no replica can open a packet until the desk returns.

| Option | Why not |
| --- | --- |
| The desk derives the keys from a seed, so it gives the same ones again | A seized desk or backup would open recorded packets, which a day's forward secrecy now prevents |
| Replicas sign their own keys | One broken replica could shut the mailbox |
| **The desk signs each key a second time, under a serial that outranks all ordinary ones** | Chosen. No phone or relay changes. A broken replica that publishes an old reserve is outranked by the others' newer one |

## Noise

Blanks alone were not enough. A hostile entry can let in one phone, and then every cell of the batch is that phone's. For a ten-piece tip from a sleepy phone, the source ranked first of 20 suspects 84% of the time, and 12% with honest entries.
With five packets for each mailbox from each of three honest hops, those are 14% and 10.5%.

Noise is derived from the mix secret and the batch, as loops are, so a hop that restarts signs the same receipt. It counts against `relay_loops`, which every hop and witness already checks, so no rule changes.
The price is that a network founded with `relay_loops = 4` has none. Only cascades that phones use get it, since an idle one would fill every mailbox's disk for nothing.

## Catching up, measured

We had extrapolated 52 minutes for 14 sleepy days, from two hours' cells on one shared core, with the replicas on the same thread. Each page is now opened as a job, up to four at once.
The whole 21.4 GB then took 176 s on three cores, over loopback from real replicas, for about 400 s of processor time on both sides. So one idle core would have taken about seven minutes: most of the 52 was the busy host.
We did not time the old reader on this bench.
