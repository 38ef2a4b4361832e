# A late verdict in seed 360000347

- **Found by** a sweep of 1,000 fresh seeds. It is open and untraced, and no fix was tried.
- **How it showed.** Round 22 of cascade 0, in epoch 2, had its verdict after 24 rounds, with no relay's word. It fails in the same way on da3b8576.
- **Test.** `a_batch_that_no_relay_speaks_for_has_its_verdict_in_time`, an expected failure. It depends on the deal: if it passes after an unrelated change, trace the seed on 8e02e493.
