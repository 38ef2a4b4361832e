# What a relay writes, and what it copies

## Three kinds of data

A receipt or a return must be synced before it leaves, and kept for 30 days. Digest lists are 384 bytes a packet and are
kept for two hours. An entry's packets are 2.4 KB each and are needed for less than a round. One journal for all three
would put megabytes behind every sync, and would keep them all as long as the longest lived.

So statements go in small journals of 256 rounds each, found by the batch's round with no index. Each trail and each
entry's batch is a file of its own, with no checksum, because a signed receipt already commits to every byte. A trail is
written a quarter of a round after its answers have left, so only two small syncs stand in a middle relay's way. A
power cut in that quarter loses the trail, and the relay then fetches its neighbours' copies.

## No return after a restart

The design lets a restarted relay repeat what its journal holds. For a receipt that is safe: loops are derived from the
mix secret and the input, so the same batch mixes to the same output. For a return it isn't. A disk copied between the
two shows a receipt and no return, and two hostile neighbours who got a second set of answers sealed could read the
shuffle from the difference. A relay therefore never seals answers for a receipt of an earlier boot. It signs a refusal,
and still sends the packets on, so the tips arrive and only the confirmations are retried.

## Copies

At 8,000 packets a batch is 19 MB. The first version held it in five buffers in turn: the frame, the decoded message,
the peeled packets, their concatenation and the encoded message. In a profile of all five relays, `memmove` alone took
7%, and page faults and clearing pages several points more. Decoding now shares the frame, and the message is encoded
straight from the peeled packets, which leaves three.

| µs a packet, one cascade at 2,000 packets a second, 4 s rounds | Entry | Middle | Exit |
| --- | --- | --- | --- |
| Five buffers (`e0fc298`) | 78.7 | 24.9 | 19.9 |
| Three (`93dd32c`) | 78.4 | 21.3 | 17.9 |

These are one run of each, side by side on a busy machine. What is left in a middle relay is mostly SHA-256 (each packet
and answer twice, and twelve trees) and X25519. Two thirds of an entry's time is the kernel's, opening and closing
connections.

## Memory

The largest relay in that run took 163 MiB. We had held each batch for six rounds after its return, at about 9 MB
each, in case the answers had to be sent again. But while later batches keep coming, the previous hop has had its chance
to ask. Letting go then (and after three rounds at an entry, for phones that collect) brought the peak to 122 MiB.
