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
