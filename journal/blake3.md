# BLAKE3 for packets, answers and trees

## The problem

SHA-256 took 11% of five relays' time, and more of a hop's computing than the key exchange. A hop hashes each packet and each answer twice, and checks twelve lists.
We had [lanes of our own](hashing-side-by-side.md), but a wrong digest of its output would convict the relay that signed it. So all that was signed went through the library, one message at a time.

## The options

| Option | µs a packet's digest | |
| --- | --- | --- |
| The library's SHA-256 | 1.03 | |
| Our lanes, with one message in sixteen checked by the library | About 0.45, by the earlier figures | A sample says nothing of the other fifteen. Not built |
| Our lanes, with the inner packet's digest carried in each layer | The same | It checks the output, for 80 bytes a packet, and can't check answers. Not built |
| `blake3::keyed_hash` | 2.7 | Its lanes are the chunks of one message, and a packet has two |
| BLAKE3's own kernels, given one chunk of sixteen packets | 0.23 | **Kept** |

A tree costs 0.017 µs a leaf, where it cost 0.17. These are the best of 41 passes over 256 packets in the cache, on a Zen 5.

The kernels are the ones that hash every long message, so they are as well tried as the SHA-256 that they replace. The crate doesn't document them, so its version is pinned.
They take only whole blocks. So a digest is of the item padded to 64 bytes, under a key that holds its length, and any BLAKE3 library can make one.
Our code only chooses chunks and flags, by the length. Each call also hashes its last item by the documented function, and stops the process if the two differ.

## What each change gained

The best pass of three runs of `bench/`, in µs a packet on a busy Zen 5. The second pair of columns has AVX-512 masked for X25519, AES and our SHA-256. BLAKE3 can't be masked in that way, so its gain there is overstated.

| | A hop | Building | A hop, without | Building, without |
| --- | --- | --- | --- | --- |
| Before | 8.5 | 22.8 | 15.5 | 44.1 |
| BLAKE3 | 6.1 | 21.5 | 12.8 | 39.0 |
| The key schedule's lanes kept side by side | 5.4 | 18.2 | 12.6 | 38.1 |
| Peeling into shared buffers | 5.6 | 18.2 | 12.4 | 38.2 |

That hop builds four trees, and a real one checks eight more lists and sums its trail's file. On real relays, hashing fell from 11% of the samples to 3%.
The last row is a tie on one thread with a warm cache. On real relays the allocator's share of peeling and mixing fell from 1.8% to under 0.5%.

HPKE's key schedule is still SHA-256. Its lanes used to lay every HMAC out as bytes and transpose it again, and now hold words from the first hash to the last. They serve only that, so
`Commitment::of_claimed` and the hashing of long messages are gone. The key that seals an answer is still the library's, at 0.6 µs. One BLAKE3 call in place of the whole schedule would save
about 1.2 µs a layer, and we did not think that worth leaving RFC 9180.

## Old proofs

A stored proof must still convict, and neither hashing may convict under the other: any honest output lacks every digest of the other kind. Nothing new is signed to say which it is.
The judge takes the hashing under which the packet is in the receipt's input, which only a collision could make ambiguous, and holds the rest of the proof to that.
A released judge finds no path into a new receipt, so it convicts nobody of an omission or of garbling. A phone that is sending takes only the new kind.
[The last check of 0.5.0](checking-0.5.0.md#two-judges) ran both judges on both releases' statements.

A trail that was stored before an upgrade still checks, so its relay is not taken for silent. A witness no longer examines complaints against one.

## What went wrong

- We set the root flag on every block of a one-chunk item, where only the last has it. Packets and nodes came out right and answers did not. The check in each call stopped the first test that hashed three answers.
- One BLAKE3 digest alone is slower than SHA-256's, so an entry that hashed each upload as it came would have lost. It now hashes a door's whole signal.
