# Where a packet's cost goes, and why it has not halved

## Method

One cascade of real processes: 24,000 phones, 2,000 packets a second of cover, rounds of 4 s and eight newsrooms, for 32 s. Batches had 4,000 packets, and hops added four loops each and no noise.
Builds were of the dev profile, on four cores of a busy Zen 5 with AVX-512. We sampled the five relays for 16 s with `perf record -e cpu-clock`. Two builds that are compared ran at the same moment.
One build gave 264 to 299 µs at different moments, so only such pairs mean anything.

## The profile, and the floor

| Part | Share | µs of 293 | Could it go without a new format? |
| --- | --- | --- | --- |
| Four writes to the phone, which on loopback include its receiving | 23% | 67 | No |
| The rest of the kernel: reads, the poller, links, page faults and files | 15% | 44 | About 8, in page faults |
| SHA-256 | 16% | 47 | About 10. The rest is signed, and stays with the library |
| X25519 and the ciphers | 12% | 35 | No |
| Copies and the allocator | 13% | 37 | Perhaps 25. No one place has over 1% |
| All else | 21% | 63 | Perhaps half. The same holds |

So the floor of this format is about 220 µs on that machine, or three quarters of today's cost. The last column is our estimate. Half needs fewer messages in a slot.

Full noise is 245 packets from each hop, in a batch of 2,600. Building them at 6 µs a layer, and carrying them at 15 µs a hop, would add about 23 µs to both figures. We did not measure that.

## Each lever

| Lever | By itself | |
| --- | --- | --- |
| The library on four packets in turn, a block at a time | Its samples rose by about a tenth | Lost, [as a patch](losing-designs/hashes-in-turn.patch). It had gained a quarter on idle machines. We guess that a shared core has no spare slots to overlap |
| [Lanes](hashing-side-by-side.md) for a layer's keys | Peeling 6% less: 2 µs of five relays | Kept |
| Lanes for other hops' lists | With the row above, the library's share fell from 12.9% to 10.0%. Not run apart | Kept |
| Lanes and [wider tables](batched-x25519.md) for senders | A phone, 268 µs to 256. Not run apart | Kept |
| The field in doubles, without AVX-512 | Not measured again. It is the code that took an exchange from 14.0 µs to 8.8 | Kept |
| A hop frees its answers once the hop before has signed | A later hop's peak, 102–121 MiB to 83–92 | Kept |
| One heap for all threads | That, to 68–75 | Kept |
| An entry's old answers wait on the disk | Its peak, 134 MiB to 114 | Kept |
| A busy entry shares its peeling | The pool's share, 8.9% to 11.8% | Kept |

Together they took five relays from 293 µs to 290, which is a tie. We had expected a tenth. Beside a release build of 0.4.0, the dev build took 257 and 262 against 247 and 251.
A middle relay sent 2,900 and 2,960 bytes a packet against 3,900 and 3,890, and the largest relay held 112 and 120 MiB against 144 and 142.

## Release builds, without AVX-512

Three runs of each in turn, for 28 s with 6 s to settle, on 32 cores with 20,000 descriptors a process. The host was noisy in the second and third.

| One cascade | 0.4.0 | These changes |
| --- | --- | --- |
| At 2,000 a second: five relays, µs | 284, 398, 414 | 261, 389, 346 |
| A phone, µs | 235, 331, 352 | 220, 317, 307 |
| p99, in rounds | 1.22, 1.41, 1.39 | 1.02, 1.33, 1.10 |
| At 20,000 a second, on lines of 2 Gbit/s: confirmed | 38%, 32%, 24% | 69%, 30%, 47% |
| The largest relay, MiB | 537, 397, 269 | 428, 332, 311 |

So `one-cascade.toml` still fails. We did not trace where: the entry's thread and the doors' descriptors are the suspects. The short settling left 30,000 to 40,000 tries without a verdict in each run of
0.4.0, and 16,000 in our third.

## Not built

[Fewer messages a slot](four-messages.md) and [a UDP door](a-udp-door.md) came later.

- **Flat buffers and fewer syncs.** The copies are spread over a dozen places, and the files' thread has under 2%.

## With short rounds

In `small.toml` on four starved cores, a relay that carries almost nothing still takes 6% of a core. A fifth of that is polling the machine, a fifth its links, a fifth the public port, and a tenth the poller.
It is the cost of waking cold every 10 ms, and no one function's. Beside a build of the whole project, that scenario confirmed 3.7% in 16 s, against 6.6% for a build from before jobs, and 2.7% in its full length.
That run named no link and lost nothing in silence.
