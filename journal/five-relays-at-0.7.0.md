# What five relays cost without phones

The aims were half of 0.6.0's computing, 2,600 bytes a packet, and 20 GB a month for an idle relay. **We met only the last.**

## Computing

`packet-cost.toml` ran for 60 s on release builds without LTO. Each pair ran at the same moment, on six cores of a Zen 5 whose load was 90 to 200.
Only the first pair confirmed every slot. In the others both versions confirmed 80% to 99.8%, since other work took those cores.

| Five relays, µs a packet | 0.6.0 | Now | Ratio |
| --- | --- | --- | --- |
| With AVX-512, at `652b6c43`'s code | 227 | 139 | 0.61 |
| With AVX-512, beside our own builds | 234, 243, 249 | 143, 147, 145 | 0.58 to 0.61 |
| With AVX-512 | 295, 273, 243 | 158, 153, 138 | 0.54 to 0.57 |
| Built with `no-ifma`, and AVX-512 masked in AWS-LC | 381, 397, 366 | 260, 284, 263 | 0.68 to 0.72 |

Nearly all of the gain is that [phones call gateways](gateways.md). Those took 668 to 852 µs more, with their witnesses' other work.

| Of 144 µs | Share | Could it go? |
| --- | --- | --- |
| X25519 | 12.5% | No. It is the benchmark's 2.6 µs for each of 6.5 hops |
| Key schedules, opening and sealing | 13.2% | 2.3% is the exporter, which only the library may derive |
| BLAKE3; signatures; building noise | 6.7%; 3.5%; 5.5% | No |
| Sockets; TLS; files | 7.9%; 6.1%; 6.4% | A third of TLS is rustls's copies |
| Links' logic; the relay's; admission; blame | 5.4%; 7.6%; 3.1%; 3.0% | No function has over 1.6% |
| Waking, and the driver's loop | 7.5% | Only with fewer wakings |
| Copies, the allocator and decoding | 8.3% | About half |
| The lab's own records; all else | 2.5%; 0.9% | |

The first four rows are the floor: 89 µs, or 0.38 of 0.6.0. Without AVX-512 the exchanges add about 120 µs to both versions, which makes the floor 0.55, so half can't be reached there.
A relay that carries nothing wakes 90 times a round, for 14 ms in all. That is a fifth of the cost at this rate, and it is spread over every timer.

| Lever | By itself | |
| --- | --- | --- |
| Reading lists of digests in runs | Decoding them fell from about 2% to 0.6%, in profiles of two different loads | Kept |
| Keeping all freed memory for a minute once a relay needs 224 MiB | Page faults and unmapping were 21.8% of the samples at 72,000 packets a round, against 19.1% without it at 50,000. We think that few relays reached that size | Lost, [as a patch](losing-designs/keep-all-when-very-large.patch) |
| Giving holes back only well above what the process lately needed | 18.7% against 19.1%, at 50,000 a round. At 8,000 there are no faults either way, and it took 83 MiB against 75 | Lost, [as a patch](losing-designs/keep-what-was-needed.patch) |

So batch buffers are still not reused above 112 MiB, and that costs a fifth there. Pieces and peeled sheets fault as much as whole batches do, so a pool would have to hold all three.

## One cascade at 50,000 a second

Its gateways and phones need about 50 cores, so we ran its batches in rounds of 24 s. With 49,920 packets a round, all were confirmed. With 99,840, so were three rounds in a row, after a first that was short of CPU.
The entry took 27 to 30 µs a packet, a middle relay 14 or 15, and the largest 424 MiB. At 50,000 a round the busiest thread, which we take for the entry's loop, had 14 µs a packet.
So by arithmetic 50,000 a second takes 1.5 of an entry's cores, and 70% of that thread. `one-cascade-full.toml` is the real test, and has not been run.

## Bytes

A middle relay sends 2,810 to 2,850 bytes a packet in runs that confirm everything, where 0.6.0's sent 3,640. This is a count from the formats, for the third hop.

| For each of a round's 2,667 packets | Bytes |
| --- | --- |
| The packet and its answer | 1,933 |
| Noise and relays' loops | 490 |
| Witnesses' loops, up to 216 | 160 |
| Lists of digests, and all else, which is what the others leave | 240 |

Noise and loops are fixed for each batch, so 2,600 bytes needs batches of about 4,000. Otherwise it needs a third of the witnesses' loops and half of the lists, and both of those catch cheats. We changed neither.
Sorted digests compress by only 4%.

## An idle relay

We ran 60 relays with one lane and 40 newsrooms, and read each one's sockets over spans of four rounds. In spans with no turn at the lane, a relay sent 15 to 31 KB a round with TLS, and 21.4 at the median.
That is 14 GB a month, and 20 at the most. About 110 segments a round add 3.7 GB of headers. Lanes move round the ring, so a relay on a narrow network also has its turns, which come on top.
