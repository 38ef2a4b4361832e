# Copies kept a full line full

At four times its capacity, a cascade on 50 Mbit/s closed three to five rounds in sixteen, because its first link took over two rounds.

We had the simulator print each line's use. The entry's way in was offered nearly twice the bytes from relays that its packets and answers came to. We guessed at three causes, and tried each on four seeds.

| | Confirmed a second | Rounds open, of 16 |
| --- | --- | --- |
| As it was | 721 to 892 | 11 to 13 |
| A window that allows four times as much for late echoes | 774 to 965 | 11 to 14 |
| **No short message is copied while over 32 KiB are on their way** | **1,157 to 1,163** | **16** |
| That, and no piece is sent again either | 1,155 to 1,164 | 16 |

[Copies](../lossy-paths.md) give receipts a second way while losses hold up the main connection. But a full line holds it up too, and doors' packets, answers and lists are all short messages. Up to 1 MiB of them
went twice, just when the line had no room.

The cost is that a receipt has no second way on its own link while a long list is crossing that. It still goes round by the other mates. We did not run the lossy path on real lines again.
`a_doors_packets_go_only_once_though_the_main_connection_is_held_up` is the test.
