# Why nobody honest is expelled: a reader's account

This is a language model's reading, and no audit by a person. The reader had written none of the code and had seen no
documentation. It read `signer` and `evidence`, and looked up `peel`, `Signed` and `BatchId` in `protocol`.

## The argument, in the reader's words

Only `judge` makes a `Conviction`, and it believes nothing but the accused's own receipts and returns. So no neighbour,
witness or clock matters, except by getting the relay to sign something. That leaves three questions.

1. **Can it sign for a packet that opens and is not in its output?** No. The digest in the receipt and the peeled packet come
   from one byte string in one `Pile`, under the key and context that the receipt names. Whatever the judge can peel, the
   relay peeled to the same bytes, and the shuffle drops only duplicates.
2. **Can it sign for an answer that it didn't seal truly?** No. Both lists in a return are hashed from the bytes on either
   side of the sealing, which follows the wiring of the one receipt that the return names. A neighbour may hand it rubbish,
   which is then sealed truly.
3. **Can it sign two things that the judge takes for one process's?** No. Two receipts must share a boot id, which dies with
   the process, and `Once` remembers in memory. Two returns must share that or a receipt, and each receipt has one `Pending`.

## Attempts to break it

| Attempt | Result |
| --- | --- |
| Restart between receipt and return | The old receipt is given again, with no `Pending` |
| Restore or wipe the disk | A second receipt, under another boot id. The judge refuses both kinds of fork. It can cost a suspension |
| Fail the receipt's sync, then send other packets | `Once` has already admitted the batch |
| Move the clock, so that the ledger expires | The same process is stopped by `Once`, and a later one is as if wiped |
| Push a batch out of `Once` with 4,096 others | Its whole round is then refused |
| Offer the relay two positions in one batch | `Once` ignores the hop, so it signs for one |
| Alter a signature, to make one statement into two | Statements are compared by a digest that leaves the signature out |
| A witness asks for a notice, refusal or placard | Other labels, which the judge never reads |
| **Two ids for one batch** | **A hole.** A part and a cascade share 16 bits on the wire, so part 9 is written as part 1. `Once` told them apart and the judge could not: a true fork. No peer can send such an id, but one slip in the entry would have made it. `Once` now holds the bytes that are signed |
| **A volume that fails to open once** | **A hole, though not to expulsion.** `mix` took the volume for empty, and the commit then opened it and added a second receipt: a suspension, and two mixes of one batch to compare. It took a restart, newer volumes on the disk and a round that was open again. `mix` now fails with the read |

Both holes have tests in `signer/src/tests.rs`, which failed before the fixes.

## What the two crates could not show

| Question | Where the answer was |
| --- | --- |
| Does anything else use the key? | The driver does, for TLS, whose signed messages are longer than a digest, and for the public port's seal key, under a label of its own. The crate had called itself the only holder, and then left out the seal key |
| Does the released version obey today's wider rule for two returns? | Its source: it too sealed only for a receipt of its own process |
| Is a receipt that was read after a crash on the disk? | `store`, which syncs what it recovers. One that a neighbour had handed back was only noted, and `mix` called it durable all the same. Only the ledger's sync now makes a `Durable` |
| What stops a second receipt after a wipe? | The relay, which signs for no round that began before it started. That needs the right time |

The reader took on trust the Merkle paths, the ciphers, the driver's randomness, and that authorities expel only on a
`Conviction`. Nothing protects a relay whose memory flips a bit, or whose running process is copied. Nor does the argument
say that an honest relay is never *suspended*: that rests on witnesses and timers.
