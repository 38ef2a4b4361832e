# TCP stayed silent after a full line

- **Found by** model developers, when the test of [a surge](surge-of-calls-cuts-links.md) failed on about one deal in five.
- **How it showed.** A batch stood at one link for six rounds, long after the line had emptied, and the sound link was cut.
- **Cause.** There were two.
  1. TCP doubles its wait at each loss. The driver gave a connection up only after three rounds of that.
  2. The simulator was wrong. It gave each of a batch's hundreds of segments a doubling timer of its own, and gave up after 42 s, dropping all that was queued.
     Linux sends a segment again as soon as a later one is acknowledged, and has one timer for the connection.
- **Fix.** A link's socket has `TCP_RTO_MAX_MS` at a quarter of a round. The simulator follows Linux, gives a link up when the driver does, and starts its long messages over.
- **Tests.** `a_link_sends_again_within_a_second_of_its_line_clearing`, `both_ends_of_a_link_have_tcp_send_again_…`, `a_link_that_is_silent_for_three_rounds_…`.
- **Cost.** One packet a second to a peer that has gone, for three rounds. Kernels before 6.15 refuse the option.

The mended model is most of the gain: six seeds of the surge pass with it and no bound. With both, `overload-tenfold` confirmed 1,185 a second, where it had confirmed 894 and asks for 945. It [fell again](a-long-overload-names-sound-links.md) later.

We measured the bound on Linux 7.3 with BBR, through a TUN device with a round trip of 130 ms. It dropped 60% of packets in the part of each round where slots fall, and 20% otherwise. Each connection sent 500 bytes a round.

| Seconds to arrive, in two runs | 99th percentile | Longest |
| --- | --- | --- |
| No bound | 16.6 and 7.7 | 48, and over 24 |
| 1 s | 3.6 and 3.6 | 6.6 and 9.7 |

Five of the first bounded run's 1,000 messages never came, and we didn't find out why. The second also set a user timeout, as the driver does, and lost none.
The bound didn't help messages of 100 kB, which took 21 s at the 90th percentile either way. Real TCP slows down under such loss, and the simulator's still doesn't.
