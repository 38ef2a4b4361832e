# Gateways that put phones off

## The problem

On real processes [`siege-world-fifth` collapsed](the-fifths-on-real-processes.md). Each gateway had 42,700 phones and 15,000 connections, and phones made 79,000 calls a second for 24,000 slots.

Closing idle connections is harmless: each slot then pays one handshake. But a round brings each gateway 10,667 slots, and each held its connection until its answer, which comes when two thirds of the next round's
slots have begun. That is 17,800 at once, before any fault. The port then closed its oldest busy connections, whose answers were about to come. Their phones called other seats, and rode for lack of a receipt.

## What we chose

| Rule | Why | Rejected |
| --- | --- | --- |
| A full port closes idle connections, and never a phone's only one that is in use. If it has none to close, it resets the newcomer | That has cost no handshake yet | A 503 for the newcomer, which needs a descriptor and a handshake |
| With over half in use, and under 5,000 not, an upload ends with its token, and the phone comes back to the same seat | The ticket already kept responses for a `Collect`, so the entry pays nothing and the wire has no new message | Three quarters. Phones that are calling take a third of the siege's connections by themselves |
| It comes back from `r` + 1¾ to 2.15, and then once a round | Most answers are there, and no slot falls then, so handshakes are spread over the whole round | Coming back at the close. By calculation a whole round's phones then wait together, and nothing is saved. Nor does the gateway name the time, since it could mark a phone with that |
| Calls to further seats are earned: six at waking, and two for each token | Calls then grow with what the network takes. With no tokens, a phone calls one seat a slot | A fixed budget for each slot. A phone whose home is down needs 1.3, so two would be the least, and that is the storm's own rate |
| A request that has waited half a second for the machine gets 503, unless it is among the last 256 | Its phone is about to hedge. The limit was three rounds, so a gateway that fell behind did only useless work | |

A cold phone has no history, so the budget bounds a wake at six further seats, and doesn't make a surge of wakes call fewer.

## On real processes

Four gateways, 12,800 phones, 800 slots a second, and a round trip of 90 ms. Each is one run of a development build on four cores of a busy machine. With 1,200 connections each, which is the siege's ratio,
the old code confirmed 100%: answers came at `r` + 1.55, sooner than in the siege. So we gave each 700.

| | Confirmed | Wait, p50 and p95 | Calls a slot, worst round | Gateways' µs a packet |
| --- | --- | --- | --- | --- |
| Before | 82.6% | 1.14, never | 2.94 | 1,319 |
| The first version of the first four rules | 99.75% | 1.42, 1.90 | 1.53 | 1,075 |

The lab's calls leave out a phone's reconnections to its home. The rules were not run apart.

## In the simulator

Each gateway has 1,070 phones and 267 slots a round, so the siege's ratio is 375 connections. Slower relays stand for later answers. Each cell is the share confirmed, and the median wait in rounds.

| Connections | Relays of 50 Mbit/s | 25 | 12 |
| --- | --- | --- | --- |
| 5,000 | 100%, 1.10 | 100%, 1.35 | 100%, 2.04 |
| 375 | 100%, 1.43 | 100%, 1.52 | 100%, 2.51 |
| 215 | 100%, 1.54 | 100%, 1.56 | 100%, 2.57 |
| 100 | 96.0%, 1.60 | 94.6%, 1.62 | 79.5%, 2.62 |

With 40 connections and 25 Mbit/s it still confirms 54%, at 2.8 calls a slot.

**Lost: holding a returning phone for a third of a round,** until three quarters are in use, in case its answer is about to come. No median moved by over 0.01, and it spared 3% of returns.

## Short of processor time

With these rules `siege-world-fifth` still confirmed only 10% to 45% of its spike, on gateways that manage about 4,000 handshakes a second. Slots alone bring 4,400 while they come, and a phone that is put off pays a second.
Each driver held 15,000 to 19,000 requests while its machine held 300, and most placards were asked for too late.

We reproduced that with four gateways on one core, 1,600 slots a second for 44 s, and about 2,700 connections each for 6,400 phones. Each row is one run on a busy machine, and includes those above it.

| | Confirmed, over the run | A second, in the worst 12 s | Requests open in one driver, in the collapse |
| --- | --- | --- | --- |
| The rules above, with responses unpaced | 36% | 77 | 2,400 to 3,700 |
| A thread that only accepts, and hellos that wait 150 ms in place of 500 | 53% | 199 | 960 to 1,750 |
| Threads take every second task from other threads | 56% | 360 | 80 to 300 |

Hellos wait 500 ms again. With 150, a gateway on a busy core dropped some of a single burst of 300 callers, and no run on separate machines showed a gain.

The hidden queue was tokio's. New connections and the machine's responses reach a thread from outside, and a busy one took such a task only once in 31.

**It still doesn't degrade evenly.** The core now goes on accepting and refusing: up to four calls a slot, since a phone that is refused at once tries the next seat at once, until its six are spent.
Untried: fewer saved calls, and refusing before the hello is read.

## Idle cores

On 35 machines the spike then confirmed 10% to 45%, while each gateway used 3.5 of its 8 cores and dropped most hellos for having waited. The hosts of phones were short of cores too.
We suspected the ledger's one lock. The `gateway` example, on eight cores of a busy machine, gave these in two runs of a development build. Each row includes those above it.

| | Uploads a second, on five cores | Cores in use | Handshakes a second at a full port, on four |
| --- | --- | --- | --- |
| Before | 22,500 and 24,000 | 2.5 and 2.7 | 6,700 and 7,800 |
| A full port is ranked, and its connections closed, outside the lock | 24,000 and 17,500 | 3.0 and 2.4 | 7,200 and 6,700 |
| Threads spin for 200 µs before they sleep on the lock | 26,700 and 25,500 | 3.6 and 3.3 | 8,400 and 9,300 |

So the first shows no gain here, where ranking took only about 4% of a core, and we built no list of idle connections. The second gains a tenth to a fifth.

| Other levers | Gain |
| --- | --- |
| A gateway that is no witness keeps back fewer files | About 18,700 connections of 20,000, where it was 16,000. By calculation |
| At most 5,000 connections are kept free for callers | With those, phones are put off past 13,700 in use, where it was 8,000. By calculation |
| The lab's own traces wait while its phones give up many packets | Two batches' lists a round for each process, where we reckon 13. Not measured. They began after the collapse, and so did not cause it |
| **Lost:** putting off at three quarters of any port | In the simulator, 215 connections confirmed 98.3% in place of 100%, and 40 confirmed 47% in place of 54% |
| **Not taken:** [two resets end a try](losing-designs/two-resets-end-a-try.patch) | With 40 connections, 1.6 calls a slot in place of 2.8, and 55% confirmed for 54%. With 100, 93.6% for 94.8%. A reset looks like a seat that is down, so two dead seats of nine would lose 2.8% of slots, by calculation |

**The siege still fails with all that we took.** Its spike confirmed about 43%, at 1.5 to 4 calls a slot. The gateway that we looked at held up to 18,560 connections, and took in 10 to 17 MB/s on its links, where it had been up to 26.
It still used 3.3 to 3.7 cores, and was held up as much as before. Threads that spun on a contended lock would have used more, so the lock is probably not the limit.
We have yet to rule out the allocator's locks, an uneven load on its threads, and virtual cores that are not all there.

## Also found

**A gateway paced its responses as if it were a relay.** Any last response over 512 bytes, so every placard and answer, waited for the shaper whenever a bundle had left in the last 250 ms. The shaper knows a line only
from its links, and so allowed about the charter's 50 Mbit/s, or a quarter of that, where a gateway in `push-fifth` sends 110. The simulator paced only those over 4 KiB, and so hid it. We found this by reading, after a run in which the driver
held twice as many requests as the machine. Now only a witness paces any, and only those over 4 KiB. No run has shown what that gains.

**A full fair queue looked through every sender at each push,** which is 8,192 of them. It now keeps its long lanes in order.

## Fewer bytes and responses

| Lever | A phone's month |
| --- | --- |
| Before | 29.8 MB |
| Bulletins only for a wake's first slot, rides, and one active slot in eight | 28.03 |
| No `Status` for a slot's second and third packets, which is one write of five | **27.81**, against an aim of 28 |

Handshakes now prefer ChaCha20 with SHA-256, since SHA-384 took 4% of a gateway's profile in a collapse. We did not time that, or a packet's cost at a gateway. None of this bears on the aim of 0.75, which is for phones with one packet a slot and a kept connection.

## Rides under overload

`overload-third` had let in 1.6% rides, and passed its bound of 1% once gateways put phones off. We did not trace why. We then deleted two rules that had never been shown to help: no ride while most first tries are refused, and an even pace for rides.
Without them it is 0.56%, in one deal. Two hostile seats and one down confirm 99.39%, where it was 99.45%. That may be the deal, or the earning of calls.
