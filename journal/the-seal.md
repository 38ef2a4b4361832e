# A one-shot seal on the phone's link, against TLS

## The problem

A relay's layer is X25519 alone, and the link to a door was plain TCP. So a recording of one phone and a later quantum
computer gave each packet's mailbox. Every call also began with the same ten bytes.

A door has little to spend. It takes a fifth of its cascade's connections, and a relay has about 500 bytes a packet left
of its 5,000, so a connection could add about 1,400 bytes outwards. Under overload most connections are refusals.

## Both, built

Both run in the same driver, under `cargo run --release -p lanternwire-node --example cost -- RATE 3`, at the same moment,
on a Zen 5 at a load of 55 to 70. Times are the door's thread's, and too high as absolutes. Bytes are TCP's payload, with
1,978 of responses and 2,418 of requests for a packet.

| For one connection | [The seal](../docs/spec/channel.md) | TLS 1.3, X25519MLKEM768 ([patch](losing-designs/public-tls.patch)) |
| --- | --- | --- |
| A packet at 400 calls a second, two runs | 111 and 120 µs | 275 and 255 |
| A packet at 1,000 | 103 µs | 252 |
| A refusal at 400, two runs | 47 and 44 µs | 214 and 217 |
| A refusal at 1,000 | 32 µs | 184 |
| Bytes out and in, a packet | 3,407 and 3,865 | 3,550 and 3,940 |
| Bytes out and in, a refusal | 73 and 180 | 1,512 and 1,512 |
| Round trips to a refusal, with TCP's | 2 | 3 |
| Round trips to the token | 3 | 4 |

The seal adds 1,397 bytes outwards to the old frames, or 279 a packet at each relay. TLS adds 1,540, with a raw key for a
certificate. It can't resume a session, since that would link a phone's packets. At 2,000 calls a second the TLS run fell
behind, so we have no figure there. The seal took 94 and 99 µs.

A TLS server makes a key pair, an exchange, an encapsulation and a signature for every caller, one at a time. A door
signs once in ten minutes, and does a decapsulation and a batched exchange only for an upload. We could have put the
`Hello` ahead of the handshake, which would mend TLS's refusals and its round trip. That leaves its cost for a packet, and is no longer TLS to a
firewall, so we didn't build it.

We gave up two things. A key lives ten minutes, where TLS's lives for one connection. And TLS would pass a firewall that
lets only TLS through, though with a raw key and no name it would be easy to single out. That firewall needs Tor.

## Smaller choices

| Choice | Why |
| --- | --- |
| The key comes on each connection | In the directory it would cost every phone 365 KB an hour. A phone that kept one could be marked by it |
| Its signature has no date | Whoever steals a key from memory gets the identity beside it |
| `Collect` is only masked | It shows a digest that is public anyway, and an answer under keys that need the packet. A seal would cost a round trip |
| Responses get at most 24 bytes of padding | That is what was left of the 1,400. It spoils a rule that matches exact lengths, and no more |
| Frames hold at most 16 KiB, and are made as the socket takes them | A directory that thousands ask for stays one copy in memory |

## What building it showed

A server's allocator wipes nothing, and libcrux doesn't wipe its keys. So an erased ML-KEM key, a mailbox's too, stayed
in freed memory. `crypto/tests/erasure.rs` now looks for both halves.

Once tests had to greet before they uploaded, a flood was welcomed past its address's limit, and its welcomes held room
that a phone was refused. Hellos now count against the limit.
