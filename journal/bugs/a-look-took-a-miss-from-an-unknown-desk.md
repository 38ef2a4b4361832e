# A look ended without its replies if a desk took over during it

- **Found by** a model tester of the core, in three runs of three on real programs.
- **How it showed.** Up to five of ten `source read` commands exited 0 with replies missing. The next read brought them.
- **Cause.** The new desk's table reaches the replicas before its card reaches a phone. Until then a phone's tags choose a table at random, and a miss in the new one counted.
- **Fix.** A table's salt says how many take-overs its desk counts. A phone takes no answer from a desk that is later than its card's, so the look stays open until the card comes. The Python client fetches the card, and fails the read.
- **Also weighed.** Distrusting misses while doors name other keys would let any door draw reads, and misses a card that no door has yet. Holding back the new desk's first table would delay its replies by a guessed time.
- **Cost.** A marked salt has 40 random bits, down from 48. One table in two million from a desk of 0.5.0 looks like a later desk's, and can't be read until the next. Phones and desks of 0.5.0 keep the bug.
- **Test.** `no_miss_counts_in_the_table_of_a_desk_whose_card_…`, which fails without the fix. The tester's case passed once. The Python client's part has no test of its own.
