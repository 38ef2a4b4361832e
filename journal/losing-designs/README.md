# Designs that lost

Each file holds the commits of the branch of that name, as the journal cites them. To rebuild one, check out the
`base-commit` that it names and run `git am` on it.

| Branch | Decided in |
| --- | --- |
| `smaller-packets` | [packet-size.md](../packet-size.md) |
| `blame-without-diagnosis` (a plain diff against `86fc1b20`) | [blame-without-diagnosis.md](../blame-without-diagnosis.md) |
| `carry-cut-links` | [close-or-carry.md](../close-or-carry.md) |
| `holding-a-returning-phone` (a plain diff against the commit "Don't hold a returning phone, which gained nothing") | [putting-phones-off.md](../putting-phones-off.md) |
| `two-resets-end-a-try` (a plain diff against the commit "Time a gateway's driver on several cores") | [putting-phones-off.md](../putting-phones-off.md) |
| `late-close` (a plain diff against `e68d909`, for `git apply`) | [cost-of-a-packet.md](../cost-of-a-packet.md) |
| `late-acceptance` (a plain diff against `d3f0d06`) | [kept-calls.md](../kept-calls.md) |
| `no-token` (a plain diff against the commit "Let a phone on a kept call upload without a hello") | [four-messages.md](../four-messages.md) |
| `udp-door` (likewise; a crowd uses it if `UDP_LOSS` gives the share of datagrams to drop) | [a-udp-door.md](../a-udp-door.md) |
| `mates-name-it` (a plain diff against `fa96c5f`) | [escorts.md](../escorts.md) |
| `escorts` (a plain diff that puts them back, for `git apply` on the commit that added the file) | [escorts.md](../escorts.md) |
| `public-tls` (a plain diff against `71bfcdf`) | [the-seal.md](../the-seal.md) |
| `quic` (a plain diff, for `git apply`: the lab's examples `crossing` and `crossing_quic`) | [sharing-a-line.md](../sharing-a-line.md) |
| `quic-on-lossy-paths` (a plain diff, for `git apply`: a crate with both senders and a lossy line) | [lossy-paths.md](../lossy-paths.md) |
| `hashes-in-turn` (a plain diff of the callers, and the hashing function in a comment before it) | [where-a-packets-cost-goes.md](../where-a-packets-cost-goes.md) |
| `fixed-ends` (a plain diff for `git apply`; environment variables choose the design, and the tests `cutters` and `flooders` measure it) | [cuts-can-choose-the-exit.md](../bugs/cuts-can-choose-the-exit.md), [fishing.md](../fishing.md) |
| `end-the-seating-epoch` (a plain diff for `git apply`) | [new-keys-sit-out-repairs.md](../bugs/new-keys-sit-out-repairs.md) |
| `window` (a plain diff for `git apply`) | [a-long-overload-names-sound-links.md](../bugs/a-long-overload-names-sound-links.md) |
| `easing`, `loans` (plain diffs for `git apply`) | [room.md](../room.md) |
| `one-list-of-rides` (a plain diff of the rule, without its callers), and the model `moves.py` | [the-tail.md](../the-tail.md) |
| `fewer-products`, `one-waking-a-piece` (plain diffs for `git apply`) | [the-floor.md](../the-floor.md) |
| `change-of-chain` (a plain diff that puts it back, for `git apply` on the commit that added the file) | [a-lost-epoch-led-the-network-back.md](../bugs/a-lost-epoch-led-the-network-back.md) |
| `yielding-batches` (a plain diff, whose settings come from `K1` to `K9` in the environment) | [the-journey.md](../the-journey.md) |
| `keep-all-when-very-large`, `keep-what-was-needed` (plain diffs for `git apply`) | [five-relays-at-0.7.0.md](../five-relays-at-0.7.0.md) |
| `anonymity-designs` | [measuring-anonymity.md](../measuring-anonymity.md) |
| `machine-bound-backups` | [thief-adds-a-backup.md](../bugs/thief-adds-a-backup.md) |

`repairs.py` and `charges.py` are the models behind [repairs.md](../repairs.md) and [charges.md](../charges.md), with the rules that lost.
`chosen-term.py` has the mends that [rests.md](../rests.md) turned down, and `fishing.py` those of [fishing.md](../fishing.md).
