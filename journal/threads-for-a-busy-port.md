# Threads for a busy port

## The problem

`one-cascade.toml` confirmed 76% to 78% on 32 idle cores, and nobody had traced why. Each relay had turned away 45,000 to 50,000 calls and shed 10,000 to 16,000, with no notice and no pause.
The busiest ran for 23 to 32 s of 35. A door there has 80,000 phones and 16,000 descriptors, so every slot is a new connection with an X-Wing exchange.
At 8,000 packets a second, the port took half of five relays' time, and all of it on the machines' threads. Mixing, which we had suspected, was already elsewhere.

## The options

| Option | |
| --- | --- |
| The whole port on a thread of its own | It shares the shaper, the cap and the load's bounds with the links, so each would need a lock. One thread is not enough either. Not built |
| More work for the thread that closed connections | It could take only what needs no result |
| Threads that start and end inside a turn | **Kept.** They write, read, unseal and close. The port then applies their results in the old order, so its rules, and the simulator's model of them, are as they were |

They start only once the port has served 6,000 connections in a second, or is behind with accepting. A door at the brief's spike serves under half of that. A thread takes as long to start as three connections do
to serve, so each gets at least 32. We first meant to go by the port's share of the thread's time, but that falls as soon as the threads help, and rises on a host that is short of cores, where they can't.

## What is left on the machine's thread

Samples of five relays at 8,000 packets a second, in percent of all their threads'.

| Part | Share |
| --- | --- |
| Its quarter of the port's writes, reads and exchanges | 11, once every turn is shared |
| Accepting and registering connections | 4 |
| Links: TLS, copies and system calls | 7 |
| The door's and the entry's logic | 7 |
| Checking and hashing batches, lists and answers | 4 |

That is about 16 µs a packet at a middle relay, and we reckon 23 at an entry, on a busy Zen 5. So the entry's thread would fill at about 43,000 packets a second.

Descriptors give before that. At 30,000 a second a door holds 12,000 calls for each round that is out, and with a limit of 20,000 it turns phones away from 12,000 on.

## Descriptors, and what gives after them

A door kept 4,000 descriptors for links whatever the network's size, and turned every phone away at three quarters of the rest. It now keeps what its admitted servers could need. Three quarters still
stops an address's second connection, but its first only at fifteen sixteenths. In `one-cascade.toml` a door then holds 17,000 calls, not 12,000. The simulator's port still stops at 12,000.

| As written, in turn, on 32 idle cores without AVX-512 | 0.4.0 | Now |
| --- | --- | --- |
| Confirmed | 22.4%, 22.1%, 22.4% | 95.9%, 96.6%, 96.7% |
| Five relays, µs for each accepted packet | 409, 463, 442 | 355, 340, 340 |

**The scenario still fails,** since it wants 99.9%. The whole shortfall is its third round. The load begins at once, so the entry has nothing to go by, and takes the first round's 40,000 packets
as one part. No two hops can overlap their work on one part, and its answers are back after 1.6 rounds, where three parts take about one. So each door still holds two rounds' calls, 16,000, when the third begins.
It would need 24,000. The packaged service allows 65,536 descriptors, but our hosts' hard limit is 20,000, so we have not run that. With rounds four times as long, four rounds of that size lost nothing.

Those runs had 14 s to settle, and showed no message. Mail moves once in four slots, which is 80 s there. A simulated twin at a fiftieth of the load showed 11 of 67 when cut as short, and all when left to settle.

| To pass with 20,000 descriptors | |
| --- | --- |
| Take a second off the 3.2 s of that trip, by hashing and sealing on several cores and a larger pool | We reckoned 0.6 s. Half of its CPU is in the kernel, much of that first touches of memory. Not built |
| Three parts when the entry knows nothing | It would cut a small crowd in three after every start |
| Hang up on the oldest waiting phones, which collect later | It refuses after accepting, and answers overload with more calls |

The port's threads now last, in `rayon-core`'s pool, and nothing waits for a close. Starting threads had cost the machine's thread 11 µs a packet, and closing 11. That saves no CPU in all, since the
pool's threads spin for 15. Closing apart, with threads for 16 connections and not 32, took the figures above from 95.8%, 96.6% and 96.4%, which is a tie.

On 14 virtual machines of 4 cores, one for each relay, one run confirmed 75% at 20,000 packets a second, and one 27% at 30,000. That was before closing moved. Five rounds took about 22,000 packets each while the relays learnt their lines.
After that each relay's own thread was 60% to 100% busy, and the machines' tunnel took about another core. So 30,000 a second is missed, and needs links and the port on threads apart from the machine's.

`steady.toml` makes a new call in almost every slot too. At these costs, 340 µs for relays, 305 for a phone and 48 for a mailbox, its 40,000 packets a second take 28 cores before noise, witnesses or idle relays.
Slots fall in three fifths of a round, so it does not fit 32 cores without AVX-512.
