# Cheaper phones in the lab

## The problem

The lab's phones took 819 µs a packet on `small.toml`, and a fifth of the target needed 84 cores of them. So they decided what could be measured.

A crowd's profile at 424 µs a slot was flat. The thread that made the calls had 60%, and its hottest instructions were first touches: a task's state, a mutex, a reference count.
A connection is idle for seconds, so each of a slot's six responses fetches `h2`'s, tokio's and rustls's state from memory. That is why [longer turns](a-cheaper-gateway.md) had gained nothing.
A waking phone also sealed each packet alone (18%), checked its stored keys again (10%), and wiped each file a byte at a time (5%).

**The floor** is about 130 µs for a crowd's slot: 35 to build the packet, 60 in the kernel for its writes and reads, and 35 for a handshake in every seventh slot. These are from the profiles.

## The levers

Release builds without LTO ran on six cores of a Zen 5 whose load was 80 to 160. Times moved by a third from one minute to the next, so each row gives the phones' time over the gateways' in the same run.
The gateways' code was the same in all. Each figure is from one run.

| Each row includes those above it | A crowd | Wakes |
| --- | --- | --- |
| Before | 1.03 | 1.13 |
| Lean HTTP/2 on the node's own poller | 0.65 | Not run |
| Wakes' packets sealed together, equal files checked once, and files wiped by one `fill` | Not run | 0.64 |
| mimalloc | 0.59 | 0.61 |

The first row is of other sizes: 2,400 packets a second against 1,200, and terms of 20 rounds against 12. By the wakes' profiles, sealing together saved about 70 µs of a packet's 640, and the two changes to files about 60.
mimalloc takes a quarter more memory. In the simulator it gained 21%, lost 16% and gained 10% on three sets of seeds, so we call that a tie. Servers keep glibc's, as in the product.

These pairs are of one scenario, before and after.

| | Before | After |
| --- | --- | --- |
| `packet-cost.toml` for 48 s, at the same moment: a phone, µs a packet | 421 | 278 |
| The same once every phone has its connection | 351 | 217 |
| The phones' memory, for 8,004 connections, MiB | 351 | 184 |
| 75 wakes a second, one run after the other: a phone, µs a packet | 799 | 458 |
| Their memory, MiB | 116 | 105 |

A first run of those wakes on the new build never reached time 0, on cores that a build was filling. We lost its logs, and don't know why. Seven later runs started.

## Honest counting

- The lean connections send what a phone's do. A test compares the bytes of five requests, and the handshake's three writes stay apart. Which calls share a connection is still decided by the one `Calls`.
- They read no response's head. A gateway's refusal has no body, so the client sees the same end. They are behind the feature `crowd`, and `real_phones` and witnesses keep the shipped ones.
- A packet's bytes are fixed by its own phone before it is sealed, and depend on no other.
- A process of phones now has one thread, and a handshake's steps wait for its naps, of up to a hundredth of a round each.

## What is left

A crowd is at 1.7 times the floor. A fifth is the kernel, which on loopback includes the gateway's receiving, and a fifth is building. Nothing else has over 3%.
We could take the TLS records from rustls after the handshake, for perhaps a tenth. We didn't.

`lanternwire-lab simulate` keeps its threads spinning. With six on busy cores, 60% of its time went to that, so give it `--threads 1` on a shared machine.
