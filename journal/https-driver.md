# HTTPS in the driver

Phones used to reach relays over a masked channel of our own, served by the node's one thread. Gateways speak ordinary HTTPS, on hyper and rustls.
The aims for one core were 15,000 requests a second over HTTP/2 and 2,000 cold phones a second, in bounded memory.

## What a core serves

These are the first version's figures. [Turns](a-cheaper-gateway.md) have since replaced the gathering.

`cargo run --release -p lanternwire-node --example gateway`, on an idle AMD EPYC virtual machine, over loopback. The server's threads share one core, and its
machine only returns responses of the right sizes. So these are the driver's figures, without the gateway's own logic. Each connection has one request open at a time, so nothing is saved
by multiplexing. Each figure is the median of three runs, with their range, and the two columns ran alternately.

| A second | Each request wakes the node | Requests gather for 1 ms (kept) |
| --- | --- | --- |
| The present, on 1,000 open connections | 16,800 (16,700 to 17,600) | 20,200 (19,300 to 24,900) |
| An upload of 2,400 bytes and its four responses, on 2,000 | 10,000 (9,300 to 10,100) | 17,300 (16,800 to 17,400) |
| A hybrid handshake and the present | 3,250 (3,160 to 3,450) | 3,480 (3,250 to 3,640) |
| A handshake, the present and an upload | 2,100 (1,970 to 2,250) | 2,400 (2,380 to 2,520) |

Without gathering, the two threads took the core from each other at nearly every request. A request that finds the node idle still wakes it at once.

A real gateway, in one run of a development build on a busy machine, took 55 µs of its core for the present and 366 µs with a handshake. The first row is 49 µs, and the third 287.

The benchmark's responses come 20 ms apart, and a saturated core writes several at once. A real upload's leave seconds apart, so it costs more than the second row says.
A profile of the first row is flat: half in hyper, h2 and rustls, a third in the kernel, and 3% on the node's thread. No function has over 6%.

A connection with one open request takes 30 KB: 5,000 took 164 MB in all. A flood of 200,000 open uploads held the process at 480 to 500 MB, and the excess was refused.
A hostile caller can also fill about 100 KB of TLS and HTTP buffers on each connection, by our reading of their limits. Only the limit on connections bounds that.

| On the wire, without TCP's headers | Up | Down |
| --- | --- | --- |
| A handshake, with the gateway's own key | 1,700 | 1,817 |
| Framing of an upload | 92 | 50 for the first response, and 35 for each other |

The phone's library for x86-64 Linux, with its bindings, takes 15.5 MB, or 13.6 MB stripped. That of 0.6.0 took 14.2 and 12.5.

## Choices

**Threads of their own, and one ledger.** hyper needs an async runtime, and the machine must never wait for a handshake. A channel for each request was the obvious
way to join them. But the port couldn't then take back the bytes that a caller isn't reading. So responses stay in one table under a lock, and a connection takes 16 KiB at a time.

**What the ledger first missed.**

- A short response left the ledger as soon as hyper had it. A caller that opens a window of one byte makes HTTP/2 keep it whole, 1,024 times on each connection.
  A chunk now stays counted until it is dropped.
- A long response went out at full speed, and overdrew the bandwidth cap that links share. Chunks now draw on the cap.
- The port shed connections only when a new one came, so a server's own calls could leave it no descriptors. The old test caught that.

**A request that the machine holds keeps its room after its caller has gone.** The machine isn't told, so a caller could otherwise fill the machine by hanging up.
**Bytes that many callers share count once,** or a surge of phones that fetch the same keys would shed one another.

**Paths name the network.** Without that, a pilot that is founded again at the same URL would be served its predecessor's directories by every cache.
It also replaces the mask's refusal of another network's callers. An epoch's objects are cached for a day and not for good, since a network that is put back signs epochs again.

**`X-Accel-Buffering: no` goes only on a response that is still open.** nginx caches nothing that it is told not to buffer.

**Resets keep addresses out of the kernel.** Linux fills `tcp_metrics` when a connection reaches `TIME_WAIT` or leaves `LAST_ACK`. A server that never sends a FIN does neither,
and needs no setting. It waits for the caller to close, since a reset would lose what is unsent. Proxies get an orderly close, since HTTP/1.0 ends a body with one.

**Mozilla's roots are built in, and the system's are not used.** That needs no platform code, and an employer's root can't open a phone's connection.
The price is that a network which inspects TLS blocks the phone, and that the roots age with the app.

**A pinned caller offers only Ed25519,** which tells a server with both kinds of certificate which to show. The server's name couldn't, since both kinds of URL may have the same host.

**The founders' meeting derives its TLS key from the password.** With a key that nobody checks, whoever stood in the way would have read the secret path.

**A drain closes the port before the machine declines anything.** A proxy tries another instance after a refused connection, but passes a 503 on.

## Not done

- A proxy that only passes TCP on hides its callers' addresses, since the PROXY protocol isn't spoken.
- ACME serves one instance for each name. Several need files, or a proxy.
- Requests that get a 4xx are cheap, but aren't rationed by address.
