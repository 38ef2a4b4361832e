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
at once would be the next gain, and would be a second primitive of our own, so we stopped.

| Three runs, ratio of medians (and of best passes) | Target | Measured |
| --- | --- | --- |
| Against `nym-outfox` | 5 | 5.6 to 6.5 (5.2 to 5.6) |
| Against `sphinx-packet` | 9 | 9.6 to 11.8 (8.8 to 11.1) |
| Against `nym-outfox`, without AVX-512 | 2 | 1.8 to 2.1 (1.9 to 2.0) |

Load slows the peers more than us, so the best passes are the fairer guide: the first target is met,
the second is on the line, and the third is just missed. For the third we ran
`OPENSSL_ia32cap='~0x0:~0xd0230000' cargo run --release --features no-ifma`, which also keeps AWS-LC
off AVX-512. An AVX2 ladder would probably close the gap, at the price of a second field arithmetic.

## Why we trust it

- Two types carry the limb bounds, and a test puts every limb on its bound. With the subtraction's
  bias halved on purpose, only that test failed. The comparisons with `x25519-dalek` on random,
  low-order and non-canonical points all passed.
- One low-order point would zero every result that shares its inversion. Removing the mask fails two tests.
- No judge uses this code, and a relay retries every failure on the library.
- `cargo run --release --bin constant-time` single-steps the compiled code for three secrets, and
  runs a t-test on 200,000 calls. A |t| above 4.5 is a leak.

| Case | Instructions | Same path | Largest \|t\| |
| --- | --- | --- | --- |
| Recipient | 283,501 | yes | 1.4 |
| Sender, ladder | 363,825 | yes | 2.2 |
| Sender, table | 918,878 | yes | 1.8 |
| A control that leaks | 286,506 | no | 258 |

The first version of that check reported different paths for two of the three real cases. It traced
one secret after another in one process, so each met a different heap. Each trace now starts from a
fork of the same state, and the paths are equal. The check sees instructions and time. It doesn't see
data addresses or power.
