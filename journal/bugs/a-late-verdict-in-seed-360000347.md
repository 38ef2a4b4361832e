# A late verdict in seed 360000347

- **Found by** a sweep of 1,000 fresh seeds. It is open and untraced, and no fix was tried.
- **How it showed.** Round 22 of cascade 0, in epoch 2, had its verdict after 24 rounds, with no relay's word. It fails in the same way on da3b8576.
- **Test.** `a_verdict_is_in_time_though_most_seats_keep_pausing`, an expected failure. It depends on the deal: if it passes after an unrelated change, trace the seed on 8e02e493.
- **Since gateways.** Its own deal now passes, which is no fix. Of 200 other deals one fails, with a notice from hop 4, and the test runs that. The checker's first rule about sound seats was suspected of hiding it, and was made stricter. That was a wrong guess: the deal's slowest verdict now takes 8 rounds.
