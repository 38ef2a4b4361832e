# A wrong clock ended a drain, and cost a link

- **Found by** a model developer, in two of 200 simulated scenarios. It had been listed as a limit.
- **How it showed.** A relay drained, and came back while no witness answered, with its clock 8 s behind. Its cascade opened, it ignored each batch as early, and its sound link was cut. An entry 9 s ahead did the same to its second hop.
- **Cause.** The entry ignored a `Ready` for a round far ahead of its own, and took any from behind.
- **Fix.** `Ready` carries its sender's time, and counts only if that is at most a round behind the entry's. The round alone is too coarse: a hop minds from 1½ rounds, and a sound one's signal may name the last round.
- **Test.** `a_relay_that_drains_and_comes_back_on_a_wrong_clock_while_no_witness_answers_costs_no_link`.
- **Cost.** Eight bytes a signal. A drain doesn't end while signals take over a round to be read.
- **What remains.** A relay that crashed has no drain, so batches go on coming, and its link is named as it was while it was off. A mailbox has no drain at all. Those packets are owed a verdict, and that one is true.
