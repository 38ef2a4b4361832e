# Forty slots were too few to measure a share

- **Found by** CI.
- **How it showed.** `a_door_that_claims_or_forges_a_newer_epoch_costs_only_its_turn` lost 13 slots of 40 to two liars, and allowed 10.
- **Cause.** The test expected one slot in ten, which holds over all phones. But a phone keeps its home. In 28 deals, 12 lost nothing, and the other 16 lost 3 to 13, or 22% in all, as a lying home should cost. Three of those were over the bound, so any change to the phone's random draws could fail it.
- **Fix.** The same shares, of none for one liar and a quarter for two, over 800 slots.
- **Cost.** The test took 43 s on a busy machine, where it had taken 2.
- **Test.** That one.
