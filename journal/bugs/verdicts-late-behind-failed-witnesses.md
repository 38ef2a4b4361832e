# Verdicts were late when a phone's doors and witnesses had both failed

- **Found by** the simulator, in seeds 12001515 and 11000381.
- **How it showed.** A sound entry had the verdict, and a phone got it after 11 rounds.
- **Cause.** Only doors and witnesses gave verdicts. A phone has time to ask one witness, or two, before the tenth round, and all may be down or silent.
- **Fix.** A phone that has nothing by round 9½ asks the entry, once. It takes only a failure, and shows that to a witness as if a door had brought it.
- **Test.** `a_phone_asks_the_entry_for_a_verdict_in_time_only_if_witnesses_fail_it_as_well_as_doors`, and both seeds.
- **Cost.** An entry whose batch has no verdict after nine rounds gets one call from each of its phones, and learns their addresses. Every witness learns them in that case too.
- **Not taken.** Asking several witnesses at once triples their load, and doesn't help when all are down. Sparing the entry once a witness has said "pending" would let one liar, or one that has just started, make the verdict late.

## With few phones, the three that ran heard too little

A witness that hears no relays counts a question only if the public has reached it since the last. A phone asked one witness at a time, and asked them all only if none had responded.
So with eight phones, a witness that was alive got its three signs of life by luck, and the verdict came up to four rounds late.

A batch's sample of about 32 phones now asks every witness in three rounds running, whatever it has heard. That replaces the rule for phones that had heard nothing, by which a whole batch could call nine witnesses twice.
Signs of life from before a step's limit count too: two rounds after the sixth step's would be past the twelfth.

We did not ask for fewer signs. They are what keeps a witness that was cut off from naming a sound link as it comes back.

**Test.** `it_has_its_verdict_by_then_whichever_round_they_stop_in`.
