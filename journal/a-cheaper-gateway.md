# A cheaper gateway, and one that sheds handshakes

## The problem

On `small.toml` a witness that served as a gateway took 1,379 µs for each packet, where a saturated core serves a request in about 40.
The lab's phone took 941. The aim was five relays and the gateways together at 0.75 of 0.6.0's five relays. **We missed it: they come to 1.52.**

A gateway there has 444 packets a second, each of 2.4 requests and about six writes, to connections that have been idle for seconds.
Eight threads that stole each other's work woke for nearly every one of those, and the node woke for each request and again a millisecond later.

## The levers

Release builds ran `small.toml` with `--settle-s 3` in turn, three times each, on 32 idle cores. Each row includes those above it. All confirmed 100%, with a p99 wait of 1.20 to 1.24 rounds.

| µs a packet | Witnesses, as gateways | The lab's phone |
| --- | --- | --- |
| Before (`763b2677`) | 1,378, 1,371, 1,335 | 942, 921, 910 |
| Each connection stays on one thread, threads fill one after another, and the node is woken once a turn. Calls use `h2` itself | 1,150, 1,125, 1,147 | 823, 806, 822 |
| A thread wakes at most every 2.5 ms, a two-hundredth of a round (kept) | 967, 1,015, 955 | 781, 819, 772 |
| Every 5 ms, and huge pages for every heap (not kept) | 951, 930, 944 | 798, 792, 802 |

The second row's changes were not run apart. The phone's gain there should be `h2`'s, since only that touches its code: through hyper, a request passed two more tasks and their channels.
A witness makes its loops' calls the same way, so a little of its gain is that too.

**Lost: turns for the thread that makes a crowd's calls.** Its time didn't fall (204 ms a second to 225, in one run on busy cores). With 5 ms at both ends that run confirmed 89% against 99%.
A cold slot makes four round trips, and with rounds of 500 ms it has little time to spare.

### Against 0.6.0

[performance.md](../docs/performance.md#gateways) has the runs. At the median, five relays take 536 µs against 772, or 0.69. Separate gateways take 635 more, so about 370 of a witness's 1,008 is its other work.
In the second runs of this version the machine's CPUs waited 38 s for their host, and those are its worst.

The driver's benchmark, which saturates one core, gains little. The present went from 20,200 a second to 24,400, but a handshake with an upload from 2,400 to 2,200, and that run
leaves the core 6% idle, since its 400 phones wait for turns. These two were not run side by side.

### What stands in the way

This is a profile of one witness after the changes, in a development build on busy cores.

| Share of the process | |
| --- | --- |
| 23% | The kernel, for the HTTPS thread. On loopback a write includes the phone's side of TCP |
| 10%, 4%, 4%, 1% | `h2`, tokio, rustls and hyper |
| 9% | `malloc` and copies there |
| 26% | The node's thread, with the witness's own work |

It is flat. The same code serves an upload and four responses in 56 µs when its core is saturated and several leave in one write. So we think that the rest is
the number of separate writes, and cold caches at each. The machine has no counters with which to show that. Untried:

- **Fewer responses.** An upload gets `Status`, `Taken`, `Accepted` and `Answered`, each in its own write, record and TCP segment. The phone uses the first to time its path and to notice a proxy that buffers.
- **Another allocator,** for at most 6%.
- **HTTP/2 of our own** on the node's poller. It would replace a reviewed library on the one port that anybody can reach.

With the relays at 0.69, gateways would have to take 43 µs to meet the aim. That is one hot request, and a packet needs two.

## Handshakes under overload

The port used to start 64 handshakes at a time as it accepted connections, and finished each whether or not its caller was still there.
Now it reads the hello, which is cheap, and then puts the connection in its thread's line.

| Rule | Why |
| --- | --- |
| Addresses take turns, and 1,024 may wait | As before |
| The thread answers 16, and then does all that its open connections have for it | Their delay is bounded by 16 handshakes, however many wait |
| A hello that has waited half a second is dropped, unless it is among the last 16 | Its phone is about to call another seat. A backlog so ends with its cause |
| One whose caller has closed is dropped | After a pause, most are such |

We flooded the benchmark's server, on one core of a busy machine, with one recorded hello from many loopback addresses for six seconds. That is about three times what it can answer.
One connection that was already open kept asking for the present.

| Development builds | Hellos a second | The open connection's median wait, ms | Its longest |
| --- | --- | --- | --- |
| Before, three runs | 7,200 to 8,100 | 1,045, 324, 130 | 3,323, 3,064, 3,684 |
| After, seven runs | 9,400 to 11,300 | 14 to 17 | 22 to 68 |

A handshake that began as the flood ended took 23 to 103 ms in those seven. In two further runs the script ended with a reset, and gave no figures. The one that we looked at was that last handshake, dropped.
A port that is out of descriptors still closes its oldest idle connections to make room for new ones.

We didn't give handshakes threads of a lower priority. They would starve on a busy host, and each connection would have to move between pollers.

## Large batches on several cores

From 8,192 packets on, up to four threads share a hop's hashing of packets and answers, and its sealing. This is the time for those steps of one middle hop, in a development build on idle cores, as three medians of 21.

| Packets | One core, ms | Four cores |
| --- | --- | --- |
| 2,667, which is not shared | 4.6, 3.5, 3.3 | 5.2, 3.2, 3.2 |
| 11,000 | 15.2, 16.8, 15.3 | 10.5, 14.6, 12.7 |
| 29,000 | 43.1, 44.4, 42.5 | 19.0, 24.1, 21.9 |

On busy cores it was 51 against 38 at 29,000, and a tie at 11,000. It saves no processor time, and over five hops at most 3% of a round of four seconds.
Threads are started for each step, since a pool that steals work spins, and the simulator runs its nodes on one.

Batch buffers are still not reused once a relay is over 112 MiB.
