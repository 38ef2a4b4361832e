# Sharing a line, and TCP against QUIC

## The problem

A volunteer's line drops what its 100 ms of buffer can't hold, and the relay isn't told its rate. A link kept up to 16 MB in
flight, and an exit sent 49 slices at once. On the lab's real line at 50 Mbit/s, one packet in twelve was dropped, and small
messages took up to 650 ms where the way is 40. Each long message also waited a round trip for the one before it.

## Method

Real drivers on threads, each in its own network namespace behind the lab's line, with an 80 ms round trip. They send every 4 s
for eight rounds, with a ping every 50 ms. Times are medians of the last six rounds, in ms, from one run of each. The host's load was
25 to 135 on 32 cores, and its TCP is BBR. The harness is in `losing-designs/quic.patch`.

QUIC is quinn 0.11 with a stream for each message, offload, and an acknowledgement for 20 packets. It was built in the harness,
not in the driver. **Told** is quinn with a 16 MB window and paced at the line's true rate, which no shaper on QUIC could better.

| | Bytes ÷ rate + delay | TCP before | **TCP, shaped** | QUIC, Cubic | QUIC, BBR | QUIC, told |
| --- | --- | --- | --- | --- | --- | --- |
| 6.3 MB at 250 Mbit/s | 242 | 252 | **251** | 252 | 335 | 252 |
| Three in a row | 645 | 844 | **670** | 684 | 706 | 673 |
| Three through three links, with 25 ms of work a hop | 1,178 | 1,784 (1,406 in another run) | **1,227** | 1,276 | 1,941 | 1,266 |
| 49 slices of 128 KB | 241 | 260 | **259** | 252 | 550 | 252 |
| 4.6 MB at 50 Mbit/s | 776 | 808 | **807** | 818 | 812 | 812 |
| Three in a row | 2,248 | 2,602 | **2,339** | 2,358 | 2,350 | 2,349 |
| 49 slices of 94 KB | 777 | 1,000 | **834** | 1,362 | 970 | 813 |
| Packets dropped in those three | | 4.1% | **0** | 4.0% | 53% | 0 |
| Slowest ping beside one batch at 50 Mbit/s | 40 | 466 | **119** | 308 | 337 | 59 |
| A link's first 6.3 MB at 250 Mbit/s | 242 | 750 | **1,100, or 251 if expected** | 951 | 1,048 | 252 |
| Both ends' CPU at 250 Mbit/s, ns a byte | | 2.5 | **3.4** | 4.9 | 7.4 | 6.3 |
| The same at 50 Mbit/s | | 5.9 | **14** | 14 | 19 | 17 |
| The same on loopback, median of five runs (BBR: one) | | 1.02 | **1.14** | 3.1 | 2.9 | |
| 19 MB on loopback, ms | | 23 | **25** | 48 | 50 | |

IP and TCP headers are 3.6% of the line, which the first column leaves out. The lab's switch pays for some of the kernel's work,
and most for a sender that is clocked by acknowledgements, so the CPU rows on a line flatter the old driver. Loopback has no such bias.

## Why TCP stayed

QUIC's own controllers don't solve the problem: each connection still fills the buffer, and 49 don't know of each other. So either
transport needs the shaper, and with it they cross in the same time. QUIC then costs nearly three times the CPU for each byte where
CPU is the limit. That is about 6 µs more for each packet at each relay.

QUIC is better in two ways. It would have no slow start and need no padding, side connections or `sysctl`. And the kernel's BBR
now and then all but stops a connection for 200 ms to measure its round trip. At 50 Mbit/s that cost 0.2 s in one round of six on
one link, and up to 0.9 s through three. Reno with `tcp_slow_start_after_idle=0` had no such rounds. With that left on, Reno took 633 ms
for the first row, as the old driver did, which is why the package turns it off.

## What went wrong on the way

| Tried | What happened |
| --- | --- |
| A fixed 1.25 times the rate, and a window once a queue shows | Up to 1.5% dropped, and pings of 250 ms. The pace now falls in proportion to the queue |
| Twice the rate until it stops growing | A batch was over before the search could end, so it never did |
| Leaving out the delay that many slices share, as a proof | The rate crept to 1.75 times the line's. It is now a guess, which a queue lowers |
| Letting every peer's least delay drift up | A mailbox that was always sent to behind others forgot the empty path, and the rate came out 10% high |
| Reading a piece's delay as a queue | Slow start looked like a full line. Under Reno the rate decayed until 49 slices took 11 s. Empty probes on the main connection now measure the queue |
| Such a probe in one TLS record with a slice | It waited for the slice. The simulator has no records, so only the real line showed it |
| A whole last piece on the main connection | One batch in three took 170 ms more. We put that down to BBR's pause, and it went once the last piece was 256 bytes |
| 12 MB of padding at every start | It cut two links in a test at 20 Mbit/s. Padding now grows by half in each round trip, and starts again at any queue |

The simulator's TCP model was not changed. It gives 260 ms for the first row and 670 for the second. It has neither BBR's pause
nor a driver that stops while its machine computes.

## A peer that lies about its delay

A peer that always reported an empty line was sent its own messages ever faster, and their queue stood in the way of everyone else's.

| Mend | Why not, or why |
| --- | --- |
| Believe only round trips | Not built. A liar that delays its echoes on an empty line has that much in hand |
| Ask two other peers about the queue | Not built. Two liars could then slow a sound link until it was late |
| **Let a burst run only 70 ms ahead of a rate that needs no one peer's word** | That is the charter's line, or what a second peer has matched. The queue stays under 100 ms, and honest crossings pass the same tests of speed |

It leaves two liars together, and a line that is slower than the charter allows. An echo also used to vouch for bytes that were sent after its probe, so a far, honest peer could second a near liar. It no longer does.

## What is left

- Only the sender's line is ordered. Two peers that send to one relay at once each back off on their own.
- A line much slower than the first guess of 40 Mbit/s is held by windows, with some loss, until its rate has decayed.
- A new exit's first slices and their answers take 1.0 s in the simulator, against 0.5 later, even with padding to each mailbox.
  The padding assumes equal slices, and nothing warms the way back.
