# Replies in tables

[Reading from a table](reading-from-a-table.md) has the phone's end. This is the desk's and the mailbox's.

## The problem

A mailbox answered a poll with a parcel or with nothing, so it knew every poll that found a reply: 100% in the anonymity suite. With an observer, three such polls
left 4 suspects of a cohort that was awake for one slot in ten.

Niches were also the source of a long run of bugs. A phone read them in order, so each loss, restore or old disk needed its own way to close a gap or repost past one.

## What we built

The desk rebuilds one XOR table of all waiting letters in each period, and the mailbox answers every tag from it. Letters are a set, merged from the desk's store and from every copy
at the mailbox, so there is nothing to mend. That one merge is also the migration from earlier releases.

| Measure (the suite's smallest size, seed 1) | Polls | Tables |
| --- | --- | --- |
| A mailbox tells a hit from a miss | 100% | 49.6% of 40,000 tags. Control, with one salt for two tables: 100% |
| It tells that a running phone is fetching a reply, in 300 trials | | 53.9%, and 49.6% if it withholds, spoils and replays |
| A sleepy source of 2, 10 and 63 pieces is first of 20 | 7.5, 14.2, 32% | 7.1, 12.9, 27.4% |
| A busy one | 14, 40, 88% | 12.6, 36.1, 82.3% |
| A sleepy reader is first of 20: two reads a day for a month, 16 for nine days, a 64 KiB reply | | 7.9, 26.6, 53.8% |
| Weighted suspects after ten packets that are linked with the desk's keys | 704 | **460** |

The tips' rows and the last one moved for one reason: with no polls, 40 slots in 49 carry a piece, and not half. That gives a tip more cover, but a source lets fewer slots pass,
which helps an enemy who has the desk's keys. We lowered that row's bound from 600 to 400. By calculation a sleepy desk now fetches 1.5 GB a day and not 0.9, and an open one uploads 2.4 Mbit/s.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| A letter's name | A hash of its bytes and the older letter's name | The start of the reply's id. A restored desk can make other bytes under that name, or put a letter behind one that a phone knows and stops at |
| Where a restored desk finds the letters | Sealed beside the table, under the reading key | In the note. That is sealed under the root key so that a take-over can read it, and a cut-off backup would have read replies |
| Which tables a replica keeps | Each one until a later one names it | The newest of each desk: see below |
| A desk on trial | Posts when letters change | Posts nothing. We built that first, and a restored desk then sent no receipts until someone replied from it |
| A displaced desk | Posts nothing, so its replies stay queued | A table of its own. Phones don't know to choose a side then, so half of everyone's reads would miss |
| Which phones are served | A mark in the note | A field in the desk's store, which a restore would lose |
| Earlier releases' letters | From the desk's store, and from the parcels at the mailbox | The store alone. A desk that was restored before its upgrade lacks the later replies |

## What failed

- **The newest table replaced every other.** A desk replied and was lost, while the only replica left with that reply was away. The restored desk posted a table, and the replica came back and copied it over the only copy.
  The test of rival niches caught it. Editions now carry the heading that notes do.
- **Replicas that started together never caught up.** Each waited for a peer that had caught up before it would call its own table current.
- **A served desk was idle a beat too soon.** It had seen two replicas list the table, but had not yet told its owner, so every `desk reply` exited 1 though the reply arrived. A model tester found that on real processes.

## At full size

In one run on a heavily shared core, tables of 16, 128 and 256 MiB took 0.6, 5 and 12 s to build, so that is a job off the desk's thread. A desk read two sleepy hours of cells in 19 s, which makes 52 minutes
for 14 days. That is close to the aim of an hour, and all on one core: opening pages as jobs is the next step. No real line or disk was in that run.
