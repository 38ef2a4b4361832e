# An entry's refusal excused the second hop alone

- **Found by** seed 91000516, in which two honest relays rested as a pair.
- **Cause.** The entry's disk failed before it had signed, and it refused the batch. Only the second hop expects a batch that has no receipt, so only it took that for a lapse, and left twelve rounds out of its tally. The third hop's tally filled first.
- **Fix.** Such a refusal takes the placard's promise back, as a closed placard does. All hops count the same rounds, and the entry answers for them alone.
- **Not taken.** Every hop could take any such refusal for a lapse. But one relay could then show it to a single mate.
- **Test.** `an_entry_whose_disk_fails_before_it_signs_is_disputed_by_the_second_hop_alone`.
