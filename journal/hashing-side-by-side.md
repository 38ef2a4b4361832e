# Hashing side by side, and what else a hop could save

## The problem

A cascade's five relays cost 1.5 to 1.8 times what they did in `ebb0eb2`. We sampled real processes with `perf record -e cpu-clock`,
since these virtual machines count no cycles. The table is `one-cascade` with rounds of 4 s at 2,000 packets a second, on a Zen 5 of
4 cores, in µs a packet over the five relays. It includes each process's start.

| Part | `ebb0eb2` | `2f63489` | Floor | From |
| --- | --- | --- | --- | --- |
| The kernel's sockets, closing and the poller | 66 | 100 | | The phones' calls are four fifths of it |
| SHA-256 | 45 | 47 | 13 | 150 blocks a hop, at 17 ns |
| X25519 | 20 | 23 | 16 | Six exchanges at 2.6. Without AVX-512 each took 14 to 18 |
| ML-KEM | 1 | 15 | 10 a call | One decapsulation |
| AES | 14 | 23 | 9 | About 30 KB, and 17 keys at 0.2 |
| The allocator | 8 | 19 | | |
| Copies | 13 | 19 | 5 | Three a hop, out of the cache |
| The disk and page faults | 23 | 35 | | 11 on a machine that had run before |
| All else | 15 | 36 | | No function has over 2 |

Of what lies outside the phones' calls, SHA-256 had the widest gap, and without AVX-512 [X25519](batched-x25519.md) had.

## Hashing

One hash is a chain of 64 rounds a block, each waiting for the last. We found no well-kept Rust library that runs several at once.

| ns a block, three quiet Zen 5 machines | |
| --- | --- |
| `sha2` | 36–42 |
| `sha2`, called on four messages in turn, a block at a time | 27–31 |
| The SHA instructions on two, three and four messages | 24–29, 22–25, 21–23 |
| AVX-512 on sixteen | 14–17 |

We kept four and sixteen. What fills neither goes to `sha2`. The second row needs no code of ours, but gains a third of what the last does.

| Change | Measure, µs | Before | After |
| --- | --- | --- | --- |
| Packets, answers and trees in lanes, each copied to be padded (4dab994) | A packet out of the cache | 2.9 | 1.44 |
| | The five relays' hashing and copying, at 667 a second | 61 | 48 |
| HPKE's key schedule in lanes (e68dc51) | One layer's keys | 1.7 | 0.75 |
| | The five relays' hashing and copying | 48 | 45 |
| Whole blocks hashed where they lie, and fetched three ahead (5043dfe) | A packet out of the cache | 1.44 | 0.92, or 1.2 without AVX-512 |
| One message sets up one lane (11c307f) | One layer's keys, alone | 3.0 | 1.5 |

The last row mends a loss that the second change had brought. The first three, with [wider tables](batched-x25519.md), took the five relays from 399 to 368 at 667 a second, and
from 348 to 327 at 2,000, in one run of each side by side.

This gives up something. A wrong X25519 result can't frame a relay, because the library tries again. A wrong digest could. But SHA-256
has no rare carries: its path depends only on lengths, and the test runs every length to 600 and every count of lanes on each engine against
`sha2`. Our HMAC is tested against AWS-LC's in every lane, and the `hpke` crate, the Python client and the committed vectors check the key schedule.

One message alone goes to the `hmac` crate, and a proof's paths to `sha2`, so a judge runs none of this code. That keeps a fault here from convicting
on a false proof. It doesn't save a relay whose own lanes are wrong: that one signs a wrong digest of its output, or seals an answer under a wrong key.
We broke the lanes, the padding, HMAC, the grouping by suite and the new field's offsets in twelve ways, one at a time, and a test failed for each.

## Links

To send one message, the driver walked through its admitted peers until it met that one. With 300 relays at 5,000 packets a second,
the walk cost 10 µs a packet over all servers, and it is gone (f7da1bd). One cascade alone doesn't show it.

## What didn't help

Each ran at the same moment as its control, on its own cores of one machine. Such pairs differ by about 2%.

| Idea | Five relays, µs | Control | |
| --- | --- | --- | --- |
| mimalloc 3.7 | 322 | 264 | 51 in page faults, with huge pages and purging |
| That, without either | 338 to 350; 287 and 297 at 2,000 | 336 to 351; 296 and 301 | The allocator falls by 7, and faults and copies rise as much. Phones gain 1 to 7%. A relay takes 15 to 40 MiB more |
| glibc without fast bins | 358, 377 | 363, 376 | |
| glibc with 500 blocks in each thread's bins | 355, 368 | 363, 376 | It can be set only from the environment |
| Peeling early in runs of 128, to stay in the cache | 295, 286 at 2,000 | 289, 290 | |

We first took page faults for the second largest cost, at 23. That was the first run on a new virtual machine, and later runs showed 4.
We also looked again for bytes that are hashed twice, and found none: a door hashes no packet.

## What is left

A relay's fixed costs are about 60 of the 368 µs at 667 a second, judging by the two rates. A door woke three times in each step, and each waking
starts with cold caches. With 500 ms rounds that is why five relays cost twice as much. No function stands out there: each hop checks
every mailbox's signature on each batch (2%), and the probes on mates' links are a fifth of an idle relay's writes.

Each hop copies a packet six times: twice inside `rustls` and twice after it on the way in, and twice on the way out. None is over 1% of a relay.

## Taken out, and partly brought back

Version 0.4.0 took these lanes out, because a wrong digest could frame the relay that made it. They are back only where something else checks them, or nobody signs.

| Hash | By | Why |
| --- | --- | --- |
| A relay's own packets, answers and trees | The library | It signs them. Two engines of ours that checked each other would cost as much |
| A layer's key and nonce | Lanes | The cipher's tag checks them, and a packet that fails is tried again by the libraries |
| The key that seals its answer | The library | Nothing checks it |
| The root of another hop's list of packets | Lanes | It is believed only if it is the root that was signed, and is otherwise made again by the library |
| All of a sender's layers | Lanes | A mistake harms only its own packet |

[What that gained](where-a-packets-cost-goes.md) is little.
