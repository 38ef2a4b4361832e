# The packet format

## The problem

A relay is expelled when a judge peels a packet that the relay left out. So the format has a duty
that other mix formats lack: for no input may the judge and an honest relay disagree, and the sender
of that input is an enemy. It also has to be cheap, at 200,000 hops a second.

## Nested HPKE

A cascade is fixed, so a packet needs no routing header and may shrink by 48 bytes at each hop. That
leaves one key exchange and one AEAD a hop. We timed the two peers in `bench/`, in one run, with the
library's X25519 on our side (3e0f9b9):

| Format | One hop, µs | Building, µs |
| --- | --- | --- |
| `sphinx-packet` 0.8.0 | 105 | 796 |
| `nym-outfox` 1.21.6 | 62 | 320 |
| Six HPKE layers; the hop includes digests, sort, trees and the answer | 32 | 204 |

We wrote RFC 9180's key schedule over library primitives, because a batch has to share its key
exchanges and a judge has to reach a context from the sender's side. The `hpke` crate checks it both
ways, for X25519 and for X-Wing, and the Python client checks it a third time.

## Where judge and relay could have disagreed

| Input | What would go wrong | The rule |
| --- | --- | --- |
| A layer sealed under the judge's secret, behind some other point | The judge opens it and the relay can't | The judge recomputes the public value and compares bytes |
| A point of low order | Libraries differ on whether that is an error | `peel` rejects the seven encodings itself |
| A *mix key* of low order | Under the RFC's rule nothing peels, so its owner drops packets unjudged | `peel` tests the sender's point, not the shared secret |
| A mailbox that doesn't exist | The exit can't deliver what the judge says it must | The count is in the receipt and in `info`, and `peel` checks it |
| A fault in our vector code | The relay signs a false omission | A failure is retried on the library |

The retry lets an enemy spend about 22 µs of an entry's time with each packet of garbage. We accept
that: the connection that carries the packet costs more.

## Answers use AES-GCM-SIV

A judge must be able to repeat the sealing, so the nonce is fixed. With AES-GCM that is safe only if
a key seals one answer, and it doesn't: an exit can show one slice to two replicas, and a poll can
hit on one and miss on the other. The exit would get the XOR of the two answers.

| Option | Sealing 548 bytes under a fresh key | Verdict |
| --- | --- | --- |
| AES-GCM, fixed nonce | 0.30 µs | Unsafe for the mailbox's layer |
| AES-GCM, with a random nonce on the mailbox's layer alone | Not built | Two kinds of layer, and relays would still rest on never sealing twice |
| AES-GCM-SIV, fixed nonce | 0.38 µs | Chosen. It shows only equality, and random bytes in each answer hide that |

## A sender keeps a seed

A load generator holds hundreds of thousands of packets in flight, and fewer than one in a thousand
should ever be shown to anyone. `Sent` keeps a seed, the route, the payload and six answer keys:
under 650 bytes for a loop, against 2,378 for the packet alone. A complaint builds the packet again.

## The last link's digests start with the mailbox

The exit sorts by mailbox and then by digest, but an absence proof needs one order. Putting the
mailbox id in the digest's first two bytes makes them the same order, and leaves 240 bits of hash.
