# An entry that skimmed kept its place

- **Found by** a model tester of the core, with the scenario `skim`.
- **How it showed.** An entry dropped 40% of its phones' packets and 30% of their answers for ever, and was never rested.
- **Cause.** Each kind of loss was judged alone, and each stayed just under what witnesses minded. Together they multiply.
- **Fix.** Witnesses only count their loops, and the second hop holds those counts against the other entries'. [obstructing-rests.md](../obstructing-rests.md) has the rule and its measurements.
- **Test.** `an_entry_that_starves_its_cascade_rests_with_its_second_hop_within_rounds`, with `skim`.
- **Cost.** Its second hop rests with it.
- **Left.** [An entry that loses under a third](exceptions-to-the-promises.md) keeps its place.
