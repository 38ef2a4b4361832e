# Batched X25519, and the rest of a hop

All times are µs a packet on one core of an AMD EPYC (Zen 5), from `cargo run --release` in `bench/`.
The machine was shared and often overloaded, so steps are compared by their best pass, and gaps
under 10% are ties.

## The problem

With the fastest library that we know (`aws-lc-rs`), the key exchange was 21 of a hop's 31 µs, and
160 of the 191 µs that build a packet. The hop was 1.9 times as fast as `nym-outfox`'s, against a
target of 5. We found no crate that batches X25519.

## What we tried

| Step | Recipient's exchange | Sender's two multiplications | Hop | Building |
| --- | --- | --- | --- | --- |
| The library (3e0f9b9) | 20.7 | 27.7 | 31.1 | 191 |
| Eight IFMA lanes, one inversion a batch, tables for senders (4b8d4a3) | 3.2 | 2.4 | 11.7 | 40 |
| `vpmullq` for the factor 19 (1c4ed06) | 2.5 | 2.1 | 10.5 | 35 |
| Table rows added in place (49e61bb) | 2.6 | 1.8 | 10.7 | 35 |

We first wrote the factor 19 as two shifts and two adds, to spare the multiplier. The disassembly
showed that the compiler had turned them back into `vpmuludq` pairs.

Senders multiply the same few points over and over: the base point, and the five mix keys of a
cascade. A table of 84 rows of 8 multiples turns the ladder's 255 steps into 84 additions. A row is
one vector for each limb, so a lookup is one register shuffle and no address depends on the secret.
Signed digits would need only 64 rows, but also a recoding and a negation, and we chose the shorter
code. A recipient gets a table when one call has 24 packets for it. Building costs 36 µs in a large
call, 46 in calls of 16 and 60 alone.

## What didn't help

| Idea | Result |
| --- | --- |
| Caching HKDF's unsalted state, forcing inlining, joining the labels before hashing, fat LTO | The key schedule stayed between 1.6 and 1.75. It is 28 SHA-256 blocks, mostly in a chain, and RFC 9180 fixes them. Not kept |
| mimalloc (49e61bb, undone in ae05a9b) | It looked like a gain of 3 in one run. Over more passes it was a tie at best, and at worst spent 9 on fresh pages |

The guess behind mimalloc was half right. A hop that has to fault in its buffers does cost about 3
more (a median of 14.8 against 11.1 with glibc told never to trim), and whether glibc has kept them
depends on what the process did before. In the benchmark as it stands they are mostly kept.

## Where the time is now

Of a hop's 11 µs, SHA-256 takes 6.2: packet digests 3.1, the key schedule 1.7, answer digests 0.9 and
trees 0.5. The exchange takes 2.7, the two ciphers 0.9, and memory the rest. Hashing several packets
at once was [the next gain](hashing-side-by-side.md).

| Three runs, ratio of medians (and of best passes) | Target | Measured |
| --- | --- | --- |
| Against `nym-outfox` | 5 | 5.6 to 6.5 (5.2 to 5.6) |
| Against `sphinx-packet` | 9 | 9.6 to 11.8 (8.8 to 11.1) |
| Against `nym-outfox`, without AVX-512 | 2 | 1.8 to 2.1 (1.9 to 2.0) |

Load slows the peers more than us, so the best passes are the fairer guide: the first target is met,
the second is on the line, and the third is just missed. For the third we ran
`OPENSSL_ia32cap='~0x0:~0xd0230000' cargo run --release --features no-ifma`, which also keeps AWS-LC
off AVX-512. Every exchange was then the library's, which led to the next section.

## Without AVX-512

These times are from an idle AMD EPYC (Zen 3). There a hop was 1.86 to 1.92 times as fast as `nym-outfox`'s, and
28 of its 37 µs were the library's exchange, as were 220 of the 249 µs that build a packet. All the rest of a
hop is 9 µs, which left little to gain there. A library's tables could help senders only, so we didn't build
that. We wrote a second field, for AVX2, and compile the same ladder, tables and inversion over it.

It keeps eight lanes of 32 bits, and multiplies the even lanes and then the odd ones. So a table row is still
one shuffle a limb, and nothing above the field knows which one it has. A function's instruction set can't be
a type parameter, so the shared code is one module included twice.

| Three runs each | Recipient's exchange | Sender's two | Hop | Times `nym-outfox` | Building | Building alone |
| --- | --- | --- | --- | --- | --- | --- |
| The library (235a9c0) | 28.3–29.2 | 36.6–37.5 | 37.1–37.6 | 1.87, 1.92, 1.86 | 249–256 | 255–259 |
| AVX2 (8289590) | 20.0–22.7 | 13.7–13.8 | 29.3–41.5 | 1.68, 2.47, 2.28 | 114–128 | 266–310 |
| With aligned frames (4368393) | 18.0–19.3 | 11.5–14.0 | 27.2–29.1 | 2.51, 2.56, 2.54 | 98–105 | 236–249 |

We had estimated 12 µs for the exchange, from its arithmetic alone. Nearly a third of its instructions move
vectors, because there are only sixteen registers.

The first version was slower than the library in one process of three, and in all of that process's passes.
The disassembly showed spills to frames that the compiler had not aligned, so the stack's random position
decided whether one crossed a page. We then timed a batch of 64 at 128 depths of the stack.

| Recipient's exchange, three runs | Median depth | Worst depth |
| --- | --- | --- |
| Frames not aligned (8289590) | 20.2–20.7 | 32.4–36.1 |
| Aligned by a loop over the two halves (e1ff929) | 23.5 | 24.1 |
| The same, with the product as a loop over rows | 25.7–25.8 | 26.1–26.2 |
| Aligned by one vector that must lie in the frame | 18.4 | 18.7–18.8 |
| That, with the product column by column | 20.1–20.2 | 20.6–21.6 |
| That, with the carry inside each half | 18.6–18.9 | 19.4–23.0 |
| That, with both halves carried at the end (4368393) | 17.9–18.1 | 18.4–20.5 |

The rows without a commit were patches of a few lines. Eight lanes cost as much as five or six exchanges by the
library, so smaller batches go to the library, and a phone that builds one packet gains almost nothing.

## Wider digits, and doubles

Without AVX-512, we put exchanges at about a third of what a packet costs the whole network. These times are from a busy Zen 5, the best
of 75 passes in turn unless marked, with `no-ifma` for the AVX2 columns.

| Step | AVX2: recipient | Sender's two | IFMA: sender's two |
| --- | --- | --- | --- |
| Before (one run, best of 15) | 14.0 | 9.3 | 1.8 |
| Odd signed digits of six bits, and a secret wiped by one store (db371ea, 812844f) | 13.6 | 5.3 | 1.2 |
| Five limbs in doubles, multiplied by FMA | 9.9 | 4.6 | |
| That, with each sum kept in its register (0fbca4d) | 8.8 | 4.0 | |
| That, with the products inlined | 8.8 | 4.1 | |
| That, with the ladder's state as sums and differences | 8.9 | 4.0 | 1.3 |

We had passed over signed digits for their recoding. If every digit is odd there is none: six bits b stand for 2b - 63, and one more addition
mends an even scalar. That makes 43 additions of 84. A table is twice the size and takes about five ladders to make, and picking from it is now over a third of its time.

AVX2 multiplies 32 bits by 32, so a product took 100 multiplications and more registers than there are. A fused multiply-add
rounds only once, so two of them and a subtraction split a product of 51 bits by 51 exactly, and 25 of those make a product. The field now has the shape of
IFMA's. The compiler put off all the additions and stored fifty halves meanwhile, until an empty line of assembly hid each sum from it.

On real processes, `one-cascade` with rounds of 4 s ran before (78d9ae2) and after (0fbca4d) these changes and [the hashing](hashing-side-by-side.md), side by side
on a Zen 5 of 8 cores, with AVX-512 masked as above.

| µs a packet | Five relays | Their exchanges | A phone | Its exchanges | Mailbox |
| --- | --- | --- | --- | --- | --- |
| 2,000 a second, two pairs | 499, 489 → 413, 412 | 190 → 125 | 533, 516 → 424, 433 | 183 → 109 | 96 → 85 |
| 667 a second, one pair | 573 → 491 | 199 → 132 | 590 → 487 | 201 → 125 | 161 → 159 |

We had no Zen 3 to run this on. For one step of the ladder there, `llvm-mca` gives about 1,900 cycles for the old field, which matches its 18 µs, and 1,350 for the new.

## Why we trust it

- Two types carry the limb bounds, and a test puts every limb on its bound. With the subtraction's
  bias halved on purpose, only that test failed. The comparisons with `x25519-dalek` on random,
  low-order and non-canonical points all passed.
- One low-order point would zero every result that shares its inversion. Removing the mask fails two tests.
- The comparisons run on every field that the processor has, and each field has its own test at the bounds.
- No judge uses this code, and a relay retries every failure on the library.
- `cargo run --release --bin constant-time` single-steps the compiled code for three secrets, and
  runs a t-test on 200,000 calls. A |t| above 4.5 is a leak.

| Case | Same path | IFMA: instructions | Largest \|t\| | AVX2: instructions | Largest \|t\| |
| --- | --- | --- | --- | --- | --- |
| Recipient | yes | 289,866 | 1.5 | 1,355,153 | 2.7 |
| Sender, ladder | yes | 349,648 | 1.8 | 1,611,375 | 1.1 |
| Sender, table | yes | 369,273 | 1.8 | 1,626,907 | 2.0 |
| A control that leaks | no | 293,014 | 126 | 1,358,032 | 50 |

The AVX2 columns are from `--features no-ifma`, on the Zen 5.

The first version of that check reported different paths for two of the three real cases. It traced
one secret after another in one process, so each met a different heap. Each trace now starts from a
fork of the same state, and the paths are equal. The check sees instructions and time. It doesn't see
data addresses or power.
