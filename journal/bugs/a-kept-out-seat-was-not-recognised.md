# The simulator didn't recognise a seat that was kept out

- **Found by** a sweep of fresh seeds, in 300002308. It was the only failure in 1,000 that may run version 3.
- **How it showed.** Epoch 4 ran over by 53 rounds, and two cascades stayed closed.
- **Cause.** The product met a [limit](../vote-recovery.md): of four seats one was a silent liar, and two restarted both their servers during an agreement. They sat out until the liar spoke, at 320 s. That agreement then ended in an epoch whose start, 92 s, had long passed. The simulator excuses the stall only if the next epoch waited for the liar, and went by that start.
- **Wrong guess.** That the switch of version, or the seats' new keys, had a part. Neither had.
- **Fix.** It also goes by whether any honest seat had that epoch while the liar was silent. The other conditions are as they were.
- **Test.** The seed is kept in `seeds/kept-out`, and failed before. Another deal may not interrupt the agreement.
- **Cost.** None.
