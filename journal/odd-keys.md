# Odd keys

## Which Ed25519 signatures are valid

The specification said "Ed25519". On this processor AWS-LC refuses a key that isn't canonically encoded and OpenSSL takes it,
and both take keys of small order, under which anybody can sign. Two verifiers that differ on one signature can differ on
a whole document.

| Rule | Why, or why not |
| --- | --- |
| Multiply by the cofactor (ZIP 215) | It allows batches, but neither library has it, and it takes small keys |
| Require keys of prime order | A scalar multiplication for each key, which neither library offers. A mixed key harms nobody once the equation is fixed |
| libsodium's: refuse a small `A` or `R` | Built first. But version 0.1.0 took a small `R` from any relay, so a liar's stored proof could have stopped verifying |
| **Refuse a small or non-canonical `A`, and leave the rest to the library** | Chosen: a comparison of bytes |

The vectors are made with a third library's curve arithmetic, and each result follows from how its case was made.
Of the 93, Rust had wrongly taken 16 and Python 28.

A released archive can hold statements by a small key, and `vectors/archives/1` does. The audit of a document under rules 1
therefore runs inside `with_unsound_ids`. That is a thread's switch, which we dislike. The alternative was an argument on
every check from `Signed::check` to the judge, for one caller. Skipping such items would not do: the document was built from them.

The switch went when the old rules moved to the auditor's crate. What made that cheap is that a weak key's signature proves nothing: anybody can make one
for any statement. So rules 1 need not verify it. They check that the key holds its role, and overlook the signature. The price is that the audit no longer lists
the expulsion of such a relay as proven, which it never was.

## The seed's key

The key is the sum of the founders' secrets. The last to deal could publish its own key minus the others', without knowing
that secret. It can't then deal true shares to everybody, but a polynomial of degree five can be made to vanish at five seats.
With three friends who don't complain, it knew every seed in advance. `four_founders_can_not_own_the_seeds_key` does this.

| Option | Why, or why not |
| --- | --- |
| Commit to each deal, then reveal | One more round of files between nine people |
| A Schnorr proof | New code for a second kind of signature |
| **A BLS signature by the constant term** | Chosen. It covers the dealer, the ceremony and the commitment, so it can't be copied |

The last dealer can still try many secrets and pick among the keys, whose seeds it can't compute. Nothing shows whether a key
from a ceremony of version 0.1.0 was taken in this way.

`blsttc` had been dormant since 2023. `blst` has signatures but no safe arithmetic on scalars, so we use `blstrs`, its safe
wrapper, and wrote the polynomials. They draw coefficients as `blsttc` did: a released ceremony, dealt again, gives the same
genesis and the same shares.
