# Packet size and the hybrid layer, against 2 TB a month

## The problem

A cheap server comes with about 2 TB of outgoing traffic a month. At 40,000 packets a second over 60
cascades, a relay handles 1.73 billion packets in 30 days, so 2 TB is 1,157 bytes a packet. The
middle hop sends 3,086: a packet of 2,234, an answer of 564 and 288 of digest lists. ML-KEM's
ciphertext alone is 1,088.

## What we built

The branch `smaller-packets` seals the mailbox's layer with X25519 alone (0017a8d), and then shrinks
the rooms to the least that the parameters allow (f91081a). We ran all four combinations once with
`lanternwire-lab run bench/sizes.toml`: one cascade, batches of 2,667, Zipf newsrooms and sources,
and tips of 100 to 10,000 bytes. Every run kept every promise and confirmed every packet.

| Mailbox layer | Hybrid | Hybrid | X25519 | X25519 |
| --- | --- | --- | --- | --- |
| Rooms, in and out | **1,000 / 500** | 400 / 250 | 1,000 / 500 | 400 / 250 |
| Bytes a packet, middle hop, from the format | 3,086 | 2,236 | 1,998 | 1,148 |
| The same, as the lab counted | 2,988 | 2,163 | 1,934 | 1,115 |
| At the entry, as the lab counted | 4,245 | 3,421 | 3,194 | 2,380 |
| **TB a month, middle hop, from the format** | **5.3** | 3.9 | 3.5 | 2.0 |
| TB a month, entry, from the lab | 7.3 | 5.9 | 5.5 | 4.1 |
| Messages carried by the same share of packets | 210 | 95 | 211 | 96 |
| Slots for a tip of 10,000 bytes, and minutes | 11, 8.8 | 27, 21.6 | 11, 8.8 | 27, 21.6 |
| A hop, µs (`bench/`, best pass of three runs) | 11.1 | 9.2 | 9.1 | 7.2 |
| Opening at the mailbox, µs | 15.1 | 15.1 | 5.0 | 4.8 |
| Building, µs | 36 | 33 | 27 | 26 |

The lab's count is 3% under the format's in all four runs, so take the format's as the floor. Neither
includes TCP and IP headers.

## What 2 TB would take

We expected the smallest format to reach it. It does so only in the middle of a cascade. A relay is
an entry one epoch in five, and an entry sends each phone two signed statements and two Merkle paths,
about 1,200 bytes that no change of packet removes. Averaged over positions, the default comes to
about 5.7 TB and the smallest format to about 2.4.

| Way to 2 TB | Price |
| --- | --- |
| The smallest format, and about 360 relays | A recording and a future quantum computer show which packets were tips. Long tips take 2.5 times as long |
| The default format, and about 860 relays | More volunteers. Batches fall to about 930 packets |
| The default format, and a slot every 34 rounds in place of 12 | A short tip waits up to 136 s, not 48. Batches fall likewise, and the network carries 14,000 packets a second |

## The choice

We keep the hybrid layer and the default rooms.

The smallest format is hardly more efficient. It carries 375 bytes of a tip for 1,148 sent, and the
default carries 975 for 3,086: 33% against 32%. So a coalition that must save bandwidth gets nearly
the same tips for the same bytes by slowing the slots. That is one parameter, and unlike dropping
ML-KEM it does no harm to what an enemy has already recorded.

Dropping ML-KEM alone is the real saving, 35% for the same room. It still misses 2 TB, and a source
can be in danger for decades.

At the brief's size and rate, 2 TB is therefore missed: a relay that serves all month needs about 6 TB.
