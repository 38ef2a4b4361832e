# A one-shot seal on the phone's link, against TLS

## The problem

A relay's layer is X25519 alone, and the link to a door was plain TCP. So a recording of one phone and a later quantum
computer gave each packet's mailbox. Every call also began with the same ten bytes.

A door has little to spend. It takes a fifth of its cascade's connections, and a relay has about 500 bytes a packet left
of its 5,000, so a connection could add about 1,400 bytes outwards. Under overload most connections are refusals.

## Both, built

Both run in the same driver, under `cargo run --release -p lanternwire-node --example cost -- RATE 3`, at the same moment,
on a Zen 5 at a load of 55 to 70. Times are the door's thread's, and too high as absolutes. Bytes are TCP's payload, with
1,978 of responses and 2,418 of requests for a packet. In these runs every phone took 80 ms to upload.

| For one connection | The seal | TLS 1.3, X25519MLKEM768 ([patch](losing-designs/public-tls.patch)) |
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

## What a connection costs

The protocol needs eight system calls: accept, two reads, four writes and close. `strace -c` counts 10.3 at 1,000 calls a second.
The rest are looks that find no upload yet. None is an `epoll_ctl`. The kernel is 65% of the time, and 24 of those points are the
phone's half of TCP, which loopback charges to the sender. Opening the seal is about 15%.

These ran at the same moment, three times, at 400 calls a second and a load of about 85, with round trips of 40 to 120 ms.

| Variant | µs a connection | Kept |
| --- | --- | --- |
| Look at invited connections every 20 ms, and open their seals together | 123, 129, 138 | Yes |
| Hand them to the poller, which wakes for each | 172, 187, 203 | |
| Look in steps, but open each seal alone | 154, 161, 156 | |
| Look with one `poll`, in place of a read each | 120, 133, 129 | A tie, and more code |
| Steps of 40 ms | 102, 120, 114 | It adds 20 ms to every upload, to save 4 µs a packet |

At first the poller tied with the steps. The benchmark's phones all had one round trip, so their uploads came in the steps
in which they had been welcomed.

A whole relay misses its targets. These are one cascade in the lab for 48 s, with `nym-outfox` timed during the runs at
56.9 µs, at a load of about 50.

| Packets a second | Entry, µs | Middle | Exit | Times as fast, at the entry (target 1.6) | On average (target 2) |
| --- | --- | --- | --- | --- | --- |
| 2,000, as in a spike | 53.7 | 41.9 | 41.3 | 1.06 | 1.29 |
| 667, as in `steady` | 71.8 | 53.7 | 52.8 | 0.79 | 1.00 |

The hop alone was 10.8 µs, and a fifth of a connection is about 20. So those two are already over the 28.4 that the average allows,
before links, the disk and the entry's signals. Nothing else in the profile is large: at a middle relay, SHA-256 is 13%,
X25519 7%, copying 5% and the allocator 5%. The targets need fewer connections or fewer responses on each, not a better driver.

## Smaller choices

| Choice | Why |
| --- | --- |
| The key comes on each connection | In the directory it would cost every phone 365 KB an hour. A phone that kept one could be marked by it |
| Its signature has no date | Whoever steals a key from memory gets the identity beside it |
| `Collect` is only masked | It shows a digest that is public anyway, and an answer under keys that need the packet. A seal would cost a round trip |
| Responses get at most 24 bytes of padding | That is what was left of the 1,400. It spoils a rule that matches exact lengths, and no more |
| Frames hold at most 16 KiB, and are made as the socket takes them | A directory that thousands ask for stays one copy in memory |

## What building it showed

A server's allocator wipes nothing, so we wrote code to wipe an erased ML-KEM key. Its test passed without it: libcrux
wipes its own. The code went, and `crypto/tests/erasure.rs` stays.

Once tests had to greet before they uploaded, a flood was welcomed past its address's limit, and its welcomes held room
that a phone was refused. Hellos now count against the limit.
