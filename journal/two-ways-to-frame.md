# A second key, and a second return

Both faults were found by reading. Each now has a test that makes the attack.

## A packet that opens under two keys

A relay takes its shared secret from our batched X25519 and the judge takes it from the library. A packet that fails is
tried again on the library, and we thought that enough. But AES-GCM doesn't commit to its key. A sender who knew a point
that the batch gets wrong could make a packet that opens under both secrets, to two plaintexts, and the judge would find
its own missing from the relay's output. `two_keys.rs` makes one with 128 rows of Gaussian elimination. No such point is known.

Only the last option was built. The other costs are estimates from [the parts of a hop](batched-x25519.md), which takes 11 µs.

| Option | A hop pays | Why not |
| --- | --- | --- |
| Repeat each exchange on the library | 21 µs | It undoes the batch |
| 16 zero bytes in each layer's plaintext | 1%, and 80 bytes a packet | Two packet sizes, for as long as old proofs are kept |
| A hash of the key and the tag, in the tag's place | 3% | The library doesn't give out the tag that it expects, so it takes a second pass, and is no longer HPKE |
| Check the ladder's last two points against each other, in another field | 3% | It catches accidents, and proves nothing about a chosen point |
| **Derive the ephemeral secret from the plaintext** | Nothing | Chosen |

The attack fixes both keys and then solves for a block of plaintext. If half of the secret is a hash of the plaintext,
every new plaintext gives new keys, and the sender is left to guess a tag. The other half is random, or the next hop could
work out the secret and link input to output; that leaves it 2¹²⁸ guesses, about what the curve itself costs. The relay
can't check the rule and needn't: the judge does, since it alone is shown the secret.

The sender pays. It hashes five packets more, and its six exchanges now follow one another, so only packets that are
built together share a batch.

| Building, µs a packet | In 1,024 | In 16 | Alone |
| --- | --- | --- | --- |
| Random secrets | 27.9–28.2 | 27.2–28.3 | 49–55 |
| Bound secrets | 34.6–35.8 | 34.6–36.1 | 169–175 |

These are the best of 60 passes of `build_all`, in three alternating release runs on a busy Zen 5. A phone without
vector code never had the batch, and pays only for the hashes.

### Which rule judges a receipt

Stored proofs have random secrets, and a proof must verify with no directory, so the receipt has to say. Our first idea was a
flag in the packet, in the unused top bit of `enc`. That would have let a sender plant flagged packets at a relay that had not
upgraded, and frame it later. A new field would make a second type of receipt. So the first four bytes of the boot id are a
mark, which leaves 96 random bits. A liar gains nothing by leaving it off, since bound secrets convict under both rules.
An old boot id has the mark by chance once in 2³². A relay that chose it under the old program could be expelled there
on a proof that the new one rejects; we know no way round that without a directory.

## A return for each phone

A fork needed one boot id, and nothing tied a return's boot id to its receipt's. So an entry could sign any number of returns,
each with its own `failed` list, and a phone sends nothing to the mailboxes in that list.

Two returns that name one receipt are now a fork. That alone would rarely catch anybody, since phones don't compare returns.
So the list that a phone acts on now comes in the exit's return, which the entry attaches only during an outage. An entry can
still leave it off, as it can leave off the whole answer. An entry and an exit together can still sign lists for one phone,
but each such list is half of a fork or of a doubled receipt.

### A return that only one phone sees

An entry could still give one phone a damaged answer under a return that nobody else saw. The phone's complaint opened
whichever layer the damage pointed at, and honest witnesses found nothing wrong with the trail. So four hostile relays and a
hostile witness traced a packet for free. I found this by reading.

| Option | Why, or why not |
| --- | --- |
| Every complaint carries the entry's return | A signer chooses its own nonce, so it can sign one return differently for each phone, which is no fork. An entry, an exit and a witness would then trace a packet across three honest hops |
| The phone shows the two returns openly | A call that follows damage to one packet names its phone |
| Carry the return alone | The entry writes another boot id into a second receipt, and the two returns are no fork |
| **The complaint about the entry carries its receipt and its return** | Chosen. That complaint already shows the packet as the entry knows it. A complaint about a later hop walks back to it on those hops' signatures |
| Open a layer only once that hop's own signature contradicts the phone | It would never open an honest hop's layer, even when the relays before it hide their lists, which is still free. It needs a second exchange with a witness for every complaint, and so would double the time to a proof. Not built |

An entry had a cheaper way to open the second hop's layer: keep the answer. A complaint with no answer now holds one secret,
since the phone already knows which hop it accuses.

### Why a restart can't expel an honest relay

Suppose that an honest relay signed two returns that name one receipt.

1. The receipt's digest covers its boot id, which one process drew. Only that process signed the receipt.
2. `Signer::seal` alone signs returns, and uses up the `Pending` that `Signer::mix` made with the receipt that it names.
3. `mix` makes a `Pending` only when it signs a new receipt, and once for each batch. For a receipt found on the disk it makes none.
4. A `Pending` can't be cloned or encoded, so no disk, current or restored, holds one.

So both returns came from one `Pending`, which is impossible. A relay that lost its disk and was misled about the time may
sign a second receipt and a return for it. Those name different receipts under different boot ids, and are no fork.
Version 0.1.0 kept its shuffle in memory in the same way, so its returns are safe too.

The model had been more generous than the code: after a restart on a wrong clock it let a relay seal for an old receipt.
With the new fork that expels an honest relay, so the model now has step 3 as a rule, and `each_rule_is_needed` shows it.
