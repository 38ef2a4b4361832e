# A hop that dribbled out receipts put off the verdict

- **Found by** the simulator's seed 281, once the checker gave a sound entry only ten rounds. The checker then excused it.
- **How it showed.** The second hop passed on each later receipt at the last moment, and kept the answers. Phones had their verdict in the sixteenth round.
- **Cause.** Each receipt starts a longer wait, so that the nearest honest hop files first, and the entry heard of them only from that hop.
- **Fix.** After a round the entry asks the later hops for their receipts. A receipt starts a wait only the first time that a hop sees it, and goes on to both
  neighbours, so all the honest hops start together. The checker's excuse and the audit's are gone.
- **Cost.** Up to three short questions each quarter round, for a batch that is late.
- **What failed.** A receipt without its list at first earned its signer another round. Its list is now due within the round all the same.
  Asking late made things worse: in seed 141 an answer started a long wait just before a shorter one would have ended. So the entry asks only while that wait can end in time.
  We also weighed deadlines counted from the batch's round. The fourth hop's would fall in the sixth round, and name sound links whose batches were only in a queue.
- **What remains.** Hostile hops in a row can each really hold the batch, or keep their receipts from the entry. One hop can let out its batches one behind another.
  And a batch of over about 9,000 packets is allowed so long that the entry doesn't ask.
  Honest relays on slow lines do just the same, so an earlier notice would name those.
- **Tests.** `a_verdict_comes_in_ten_rounds_though_a_hop_dribbles_out_its_receipts` and `a_receipt_that_skips_a_hop_doesnt_set_honest_hops_against_each_other`.
  `a_verdict_comes_in_ten_rounds_though_the_hops_after_a_dribbler_keep_their_receipts_too` is expected to fail.
