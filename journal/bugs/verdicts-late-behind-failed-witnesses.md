# Verdicts were late when a phone's doors and witnesses had both failed

- **Found by** the simulator, in seeds 12001515 and 11000381.
- **How it showed.** A sound entry had the verdict, and a phone got it after 11 rounds.
- **Cause.** Only doors and witnesses gave verdicts. A phone has time to ask one witness, or two, before the tenth round, and all may be down or silent.
- **Fix.** A phone that has nothing by round 9½ asks the entry, once. It takes only a failure, and shows that to a witness as if a door had brought it.
- **Test.** `a_phone_asks_the_entry_for_a_verdict_in_time_only_if_witnesses_fail_it_as_well_as_doors`, and both seeds.
- **Cost.** An entry whose batch has no verdict after nine rounds gets one call from each of its phones, and learns their addresses. Every witness learns them in that case too.
- **Not taken.** Asking several witnesses at once triples their load, and doesn't help when all are down. Sparing the entry once a witness has said "pending" would let one liar, or one that has just started, make the verdict late.
