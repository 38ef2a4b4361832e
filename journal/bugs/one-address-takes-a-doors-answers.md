# One address could use up a door's answers

**Found by** the model developer who made a door's collects fair, with a variant of the same test. A phone whose call had broken got `Busy` in place of its answer.

**Cause.** The entry holds each door to a share of collected answers, first come, first served. It can't do better, since it never learns addresses.

**Fix.** The door says with each collect whether it may take an answer. An address may have twice as many as are still left, so alone it leaves a third, and the next leaves a third of that.
Past that it still gets verdicts. The places for collects go by the same rule, where a carrier beside a flood used to get just one.

**Not chosen.** Refusing repeats for one packet: a batch's digests are public, so a flood can name any number. Telling the entry each address's count would link a carrier's packets.

**Cost.** A byte for each collect. If one address has all of a door's callers, it gets two thirds of the answers: enough for two of five doors to fail in a full round.

**Tests.** `one_address_cannot_use_up_a_doors_answers_by_collecting_a_real_packet` and `beside_a_flood_for_many_real_packets_a_carrier_collects_a_quarter_of_a_doors_share`.
