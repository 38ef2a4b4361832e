# A tip in one slot

## The problem

A waking phone has a slot of three packets, and perhaps one more 16 s later. A tip of 2,000 bytes is three pieces, but they
could not use that slot:

| Obstacle | Cost |
| --- | --- |
| No piece left until its opener was stored | A second slot for every tip |
| Cover for a witness took 9 packets in 49 | Three pieces got a whole slot 54% of the time |
| The proof of work began at Send | 2²² hashes, about a second on a phone and more in a browser |
| A tip or a read waited for the disk's beat | It missed any slot that came within up to 3 s |
| A complaint sent one piece in a slot | The run ended first, and relays' lists were gone by the next |

## Pieces ahead of their opener

A desk looks for an envelope's pieces in its opener's pool and all later ones. It can't tell an early piece from padding.

| Option | Why not |
| --- | --- |
| The desk keeps every piece that has no envelope | Four cells in five are blanks' padding. It would need nearly a replica's disk |
| It goes back when an envelope lacks a piece | That shows the mailbox which pools hold a tip |
| It always reads the pool before again | That doubles a catch-up, whose days' pools don't stay in memory. An opener that comes a wake later is still missed |
| Early pieces carry a flag | Blanks would need it too, and anyone could fill the desk with flagged pieces |
| The phone guesses the pool from when the answer came | It rests on the replica's clock, and must send again near each period's end |
| **A replica pools a cell by its packet's round** | Chosen |

The round is in the exit's receipt, so no clock is trusted, and one slot's pieces are always in one period. The desk already
reads a period again when it gains a pool. The phone keeps an early piece until its opener is stored, and sends it again if
the opener's period is later. That needs nothing on the disk: after a restart the three simply go again, in one slot.

A pool now waits two rounds after its period, where it waited one. Later cells must wait too, or slow exits could make a pool
with each slice. At first they all waited until 21 rounds after the period. In a simulated surge, five tips of 1,402
missed their pool by under a round. They were shown 18 rounds after they were stored, and none was lost. The waits now double
(4, 8, 16, 21), so a cell waits no longer than it was late, and late slices have a replica make at most four further pools.

An early piece that is stored ends no pause, and a refused opener goes alone. Otherwise a
broken mailbox that refused each slot's first packet would draw three in every slot for ever.

## Cover

We first let only an envelope's first four pieces displace cover, blanks' too, and gave later ones 5 packets in 7, which
kept the witnesses' share. The anonymity suite refused it. A tip begins a new envelope, so it brings less cover, and a
mailbox that saw all of one phone's packets told a tip from none **67.5%** of the time. That design's code was not kept.

Whether a packet is cover must not depend on the outbox. So an active phone's slots have none, and a phone off screen is as
before. Where all phones only wake, complaints then hide in the relays' noise alone, and newsrooms get 22% more packets.

With no gaps a long run stands out more. So after an envelope's first four pieces, a blank's piece goes ahead with some
chance. This is how often the model's broken mailbox picks the source out of 20 (20,000 trials each):

| Pieces | Sleepy: off screen | No gaps | **A quarter** | A third | Busy: off screen | No gaps | **A quarter** | A third |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 8.0% | 8.2% | 7.8% | 7.7% | 15.7% | 16.7% | 15.3% | 14.2% |
| 10 | 13.1% | 13.5% | 12.5% | 11.9% | 35.9% | 38.8% | 33.0% | 31.3% |
| 63 | 27.4% | 28.9% | 25.4% | 23.9% | 83.3% | 89.2% | 78.5% | 74.0% |
| 145 reads | 52.2% | 56.9% | 47.9% | 44.9% | 57.9% | 63.7% | 53.7% | 50.6% |

The enemy knows the start to within 60 packets in every column. The model draws a blank after an envelope's last piece too,
which phones don't, and it has not been checked against running phones at this pace.

## Compression

DEFLATE is in Python's standard library, and `miniz_oxide` is pure Rust. Three pieces hold 2,179 bytes, so 2,000 bytes fitted
already. What it gains is longer prose, and scripts of two or three bytes a letter: 4,000 bytes of the licence take three
pieces where they took five. A reply of 1,000 bytes takes two slips where it took three. An unlock already asks for two, so
it needs no more of the allowance.

It broke one of the vault's rules, that a reply's slips take no less room than its text. One slip can now hold 64,000 bytes,
so a whole letter waits until there is room for what it expands by. A letter's name covers its compressed bytes, or a phone
could join slips of two forms. A desk counts a table's room before compression.

## Work, and the disk

The work begins once a draft names its newsroom. It runs in steps of 2,048 hashes, and only while no packet is in flight or
due within 50 ms. It stays in memory, so the disk shows nothing of it.

A tip may leave only once its keys are on the disk, and no write may follow from Send. A beat every second would triple the
writes. One more beat just before each slot adds an eighth, for readers too, and cuts the wait for the disk from 1.5 s on
average to 0.25 s.

## Complaints

Keeping lists for a day would cost each relay twelve times the disk. Instead a complaint's pieces share one slot. A drop in a
25 s run's first slot then convicts, at each of 15 relays, though the phone never runs again. A drop in a run's last slot
still needs a wake within two hours. So about half of a relay's drops are reported, and it can't tell which.

## Results

These are on simulated time, with the real library, default timing, three cascades, a round trip of 150 ms, and no load or
loss. Each has 40 trials, spread evenly between two slots. Texts compress to about 58%.

| With the app open | Median | p95 | Aim |
| --- | --- | --- | --- |
| 2,000 characters, from Send to Stored | 10.6 s | 17.4 s | 15 s, 25 s |
| A waiting reply of 1,000 bytes, from the unlock | 11.9 s | 17.8 s | 15 s, 25 s |

Eight seconds of the median are the wait for a slot. Each lever's own gain is calculated from that, and was not run alone:

| Without | A tip takes longer by |
| --- | --- |
| Early pieces | 16 s. So does a reply |
| Slots free of cover | 16 s for 46% of tips |
| The beat before each slot | 1.25 s on average |
| Work while typing | The work's time |
| Compression | Nothing at 2,000 bytes. 16 s for 3,000, and for a reply of 1,000 |
