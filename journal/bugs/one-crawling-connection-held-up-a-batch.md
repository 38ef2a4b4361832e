# One crawling connection held up a batch

- **Found by** a model tester of the core: one cascade at full load, round trips of up to 300 ms, and 1% of packets lost on every path.
- **How it showed.** About once in 50 rounds a batch took over a round to cross a link, and that sound link was cut.
- **Cause.** Pieces went to the four side connections in turn. After losses BBR may hold one connection to a few hundred kB a second, while the others finish in under a second. The batch waited for that one's quarter.
- **Fix.** Each piece goes to the side with the least on its way. A side that is three round trips behind while another is idle has its pieces sent again on the others, and a receiver ignores what it already has.
  Padding also lasts for 30 round trips, since 3 s warmed no connection on a long path.
- **Tests.** `a_batch_crosses_in_half_a_round_though_one_side_crawls_or_stands_still`, `nothing_goes_twice_while_the_sides_keep_up`, `a_piece_that_comes_twice_counts_once`, `all_the_padding_goes_on_a_long_path_too`.
- **Cost.** A peer that holds back its echoes can be sent a long message twice over.
- **What we got wrong.** We suspected the shaper's window, and then cold connections. With longer padding alone, 4 of about 130 crossings still took over 4.4 s. With the fix, the longest of about 160 took 2.7 s.
- **What remains.** The tester's network still had a link cut after both this fix and [the next](losses-were-taken-for-a-slow-line.md), in one run on a very busy host. We didn't trace that one.
  A first batch on connections that had no padding takes over 4 s at 300 ms and 1%. The main connection [got a second way later](../lossy-paths.md).
