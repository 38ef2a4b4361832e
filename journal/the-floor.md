# The floor of a packet's cost

The aim was half of 0.4.0's cost for five relays, with the hops' noise, which 0.4.0 lacks. We reached 0.88 of it. We put the floor at 0.56.

## Method

`scenarios/packet-cost.toml` for 72 s: one cascade, 49 mailboxes and 249 added packets at each hop. Release builds ran in pairs, at the same moment, on five cores of a busy Zen 5 with AVX-512.
One build gave 176 to 254 µs at different moments, so only pairs mean anything.

| Five relays, µs a packet | 0.4.0 | Now |
| --- | --- | --- |
| 667 a second | 202, 226, 247, 289 | 176, 198, 216, 254 |
| 2,000 a second | 189, 194, 231 | 144, 172, 207 |

The third pair at 667 ran under the profiler. The first at 2,000 was short of CPU, and confirmed only 96% and 97%.
Before this work, noise had taken the cost to 1.11 of 0.4.0's: 261 against 234, in one run of 44 s.

Three runs in turn on 32 idle cores without AVX-512 gave 373, 364 and 426 against 328, 379 and 321 at 667 a second. At 2,000 they gave 339, 320 and 353 against 298, 347 and 290.
A mailbox costs an eighth more than in 0.4.0, since noise is over a quarter of what it opens.

## The parts

`perf record -e cpu-clock --call-graph dwarf` on that third pair, with each sample sorted by its stack. The floor is our estimate. Its first three rows are the benchmark's best passes times 1.4,
which is what the busy machine did to a ladder. Noise and loops make 6.3 hops of each packet's five.

| µs a packet | 0.4.0 | Now | Floor | From |
| --- | --- | --- | --- | --- |
| Exchanges, key schedules, ciphers and hashes | 81 | 53 | 49 | 6.3 hops of 5.5 µs |
| Building noise | 1 | 7 | 6 | 1.4 layers of 3 µs |
| Signatures | 6 | 7 | 7 | 65 for each hop and batch, of which 49 are mailboxes' |
| Phones' sockets, in the kernel | 61 | 52 | 40 | Two writes and a read. There are now three writes |
| The public port's own code | 26 | 21 | 9 | Its ciphers |
| Links, in the kernel | 13 | 14 | 14 | As measured |
| Links' TLS and frames | 16 | 15 | 7 | The cipher, and one copy |
| Files | 2 | 5 | 3 | An entry's packets, and five trails |
| Waking | 12 | 10 | 5 | The port's steps and the ten steps |
| Logic, polling, copies and the allocator | 33 | 33 | 0 | |
| All | 251 | 218 | 140 | |

So the cryptography is within a tenth of its floor, and the whole is 1.55 times its own. More than half of a write to a phone is the phone's side of loopback, which a real relay doesn't pay.

## Each lever

| Lever | By itself | |
| --- | --- | --- |
| [BLAKE3](blake3.md) | 37 µs to 11, with 18% more packets to hash | Kept |
| The key schedule's lanes, and shared buffers for peeling | 20 to 14, likewise | Kept |
| Gathering answers before they are sealed | 4.1 to 3.9, likewise | Kept |
| No waking for the pool's jobs, an idle poll that falls on a step of the port, and less work in an empty turn | With the door's like changes, waking fell from 12 to 10. Not run apart | Kept |
| Writing a batch's output over its input | Noise makes the output the longer, so the allocator copied the input first: 3 µs | Removed |
| Huge pages for the heap, by glibc's tunable | 816 against 809 with 100 light relays, and 242 against 258 in one short pair | A tie, as far as we could tell |

## What we did not build

| Idea | It would save | Why not |
| --- | --- | --- |
| TLS records of our own, after rustls's handshake | About 7 µs, in three copies | It would replace a reviewed library where a mistake exposes every link |
| One hash in place of HPKE's schedule | About 8 | It leaves RFC 9180 |
| Checking mailboxes' signatures as a batch, or by tables | 2 to 4 | Two verifiers that differ on one odd signature could split a cascade |
| Fewer syncs | Under 2 | Each of the receipt's, the return's and the entry's packets' backs a promise |
| Summing products' high halves inside the fused multiply, without AVX-512 | 109 operations a product, against 115 | Counted, and too little |
| Twelve limbs of 21 bits there | It is bound by the multiplier at about 580 cycles a step, against 675 | Counted. We expect it to lose on a shared core |

## Wrong guesses

- We took the copies for the main thing. All the copies that we could remove came to under 5 µs.
- We took fixed costs for small. A relay that carries almost nothing takes 30 ms a round, which is a quarter of the cost at 667 a second. It woke about 150 times in a round, and each waking
  cost 120 to 200 µs, since on a shared machine every cache is cold by then. No function stands out in that. Only fewer wakings help: 50 are the port's steps.
- We compared a dev build with release builds once, and it hid the whole gain.

## A second attempt

We profiled again, with frame pointers and the kernel's stacks, and sorted each sample by the function that it fell in. Cores were busier than above, so compare only within a column.
The first is `packet-cost.toml`, whose phones keep their calls. The third is `one-cascade.toml` at a quarter of its speed, where every slot makes a new call.

| Five relays, µs a packet | Kept calls | Their floor | New calls | What sets the floor |
| --- | --- | --- | --- | --- |
| Writes to phones | 60 | 60 | 71 | [Three a slot](four-messages.md). Of the 60, 32 are loopback's receiving |
| Reads, accepting and closing | 16 | 16 | 31 | One read a slot. One call in 16 is new |
| Writes to servers | 15 | 12 | 7 | Two signals for each door and step, and 49 slices |
| X25519 | 31 | 29 | 26 | 6.3 ladders, and noise |
| AES, SHA-256 and BLAKE3 | 42 | 34 | 36 | The same work on warm memory |
| Signatures and ML-KEM | 10 | 10 | 17 | The libraries |
| Files | 12 | 7 | 26 | The syncs. The rest is a virtual machine's first touch of each page |
| Waking | 15 | 8 | 27 | The port's steps |
| Copies | 23 | 8 | 47 | One a hop, out of the cache |
| The allocator | 18 | 0 | 33 | |
| Logic and polling | 70 | 0 | 54 | No function has over 2.0, and the largest 70 make 47 |
| All | 312 | 184 | 376 | |

The floors are estimates. They come to 0.59 of today's cost, or 0.52 of 0.4.0's, with no logic and no allocator at all. Without AVX-512 each exchange takes 3.7 times as long, which adds
about 80 µs to both columns, and makes the floor 0.59 of 0.4.0's. So half needs less noise, fewer messages or another curve, and each of those gives up something that we promise.

The check on our arithmetic costs nothing to speak of: the cipher's tag is the check, and only a packet that fails goes to the library.

| Lever | By itself | |
| --- | --- | --- |
| Asking the listener only when its poller has an event. Linux makes a socket before it finds the queue empty | Accepting, 5.9 µs to 2.2 | Kept |
| That, with [an entry's memory](a-relays-memory.md#holding-a-packet-once) | 267, 259, 267 to 271, 256, 266; at 2,000 a second, 162, 202, 206 to 162, 202, 213 | A tie |
| Without AVX-512: no carries in the ladder's last product | An exchange, 9.7 µs to 9.9 | Lost |
| That, and 15 products in place of 25, by differences of limbs | 9.6 to 9.8, with 7% fewer operations | Lost, [as a patch](losing-designs/fewer-products.patch) |
| Huge pages for the heap | 280, 260, 271 to 268, 255, 261; at 2,000 a tie. A first batch of 40,000 took 3.8 and 4.0 s, not 3.3 and 2.7 | Not kept |
| glibc with no fast bins, and 300 blocks in each thread's | 280, 260, 271 to 258, 267, 250, for 13 MiB | Not kept: only the environment can set it |
| Waking only when a whole piece has come (`SO_RCVLOWAT`), on the lab's lines | 248, 212, 217 to 249, 210, 214, and 5% fewer wakings | Lost, [as a patch](losing-designs/one-waking-a-piece.patch) |
| Writing a batch of 60 MB past the page cache | 23 ms of CPU to 18, but 49 ms in all to 77 | Not built |

Each triple is three spans of 12 s in one run, beside its control at the same moment. Two runs of one build differ by about 2%.

We expected a tenth from the ladder. A step is 5,200 instructions in 1,000 cycles, so it is bound by how many a core can take in, and a third of them only move vectors among sixteen registers.
Fewer products need more moves. They also need every limb within 2^51 exactly: with the old carry, the variant agreed on 25,600 random points and was wrong for the base point.

## The lab's phone

| µs a slot | Kept call | New call |
| --- | --- | --- |
| X25519, ciphers, hashes and ML-KEM | 68 | 106 |
| System calls and waking | 47 | 119 |
| Logic, copies and the allocator | 77 | 115 |

The first two rows alone are over the aim of 100. A process builds about 25 packets at a time, for 49 mailboxes, so their layer takes ladders and not tables.
