# Long paths that lose packets, and QUIC again

## The problem

With round trips of 300 ms and 1% of packets lost, a batch now and then took over a round, and a sound link was late. [An earlier fix](bugs/one-crawling-connection-held-up-a-batch.md) gave
pieces a second way. Receipts and each batch's last piece still had only the main connection. [The first trial of QUIC](sharing-a-line.md) had no random loss.

## Method

Two real drivers, in two network namespaces, behind a line of 250 Mbit/s with a round trip of 300 ms that loses 1% of packets each way. They sent three batches of 3.5 MB every 4 s for 30 rounds, with a
ping every 50 ms meanwhile. Bytes over rate, plus delay, is 486 ms. The line has no offload, so that each loss is of one packet, which makes every CPU figure high. The links had no padding first.
About twelve runs shared four cores of a busy host, and each figure is one run. In the second set, the line held up to 18% of a run's packets over 20 ms too long. The harness is `losing-designs/quic-on-lossy-paths.patch`.

| | First round, s | Median of rounds 5 to 30 | Slowest of those | Slowest ping | Both ends' ns a byte |
| --- | --- | --- | --- | --- | --- |
| TCP, with no copies | 6.1, 6.2 | 3.4, 1.5 | 3.9, 2.2 | 0.95, 0.54 | 17, 8 |
| **Short messages copied onto a side connection** | 5.7, 6.5, 6.0 | 1.4, 1.5, 1.7 | 2.2, 2.1, 2.6 | 0.60, 0.61, 0.66 | 9, 9, 9 |
| Copies, and pieces go again after two round trips, not three | 6.4, 5.2 | 1.4, 1.7 | 2.1, 2.5 | 0.54, 0.54 | 9, 10 |
| Copies, with a window of one more round trip | 4.6, 4.7 | 1.6, 1.0 | 2.2, 1.8 | 0.61, 0.86 | 9, 7 |
| Copies, with an overtaken probe showing no queue | 5.5, 5.3 | 2.1, 1.5 | 2.7, 3.2 | 0.67, 0.68 | 10, 9 |
| **Copies, with overtaken pieces leaving the window** | 4.7, 4.8 | 1.2, 1.7 | 1.7, 2.6 | 0.54, 0.55 | 7, 10 |
| The last two together | 4.8, 5.1, 4.5 | 1.4, 2.0, 1.4 | 2.0, 2.9, 1.8 | 0.60, 0.65, 0.64 | 8, 11, 8 |
| Those, and two round trips | 4.8, 5.3 | 1.2, 1.1 | 2.2, 2.3 | 0.76, 0.66 | 9, 8 |
| QUIC, Cubic | Over 20, in each of four rounds | | | 0.77 | |
| QUIC, BBR | 3.4, 3.3, 3.4 | 0.9, 1.1, 1.1 | 1.9, 1.8, 1.4 | 0.51, 0.72, 0.60 | 16, 18, 18 |
| QUIC, told the line's rate | 0.8 | 0.8 | 1.1 | 0.47 | 15 |

## What we kept

**Copies.** Once side connections are open, each short message has a number and a probe behind it. If an echo is 150 ms later than a round trip, all that is unconfirmed goes again, in order,
on one side connection, and then any last piece. The receiver drops a number that it has had. TCP mends a single loss about as soon, so the runs above hardly show it. It is for the rare
run of losses, which `a_batch_crosses_in_a_round_though_losses_hold_up_the_main_connection` stages.

**The window.** We had taken the main connection for the cause. The harness showed that our own shaper cost more: bytes that wait behind a loss have left the line, and still filled its window.
That change gains a fifth in the first round. Later rounds are within the noise, as are the other variants, which we dropped.

## Why TCP stayed

QUIC with BBR is quicker on this path, by about a quarter, and steadier. It doesn't tie on cost: it takes twice the CPU here, and nearly three times with offload, which is about 30 µs more for a packet's five relays.
Nor would it replace the shaper, since on a thin line it dropped 53% of its packets. It would replace the pieces, the side connections and these copies. If volunteers' paths prove this lossy, that is the next step.

## What is left

- The shaper learns its rate from what TCP delivers, and BBR learns from what the shaper gives it. In one run of 18 they settled at a tenth of the line, and took 3.4 s a round. We did not trace that, and can't say that it is gone.
- A link with no side connections has no second way. It has them only after a message of over 1 MiB, or padding for one.
