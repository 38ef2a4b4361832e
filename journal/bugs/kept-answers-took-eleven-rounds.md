# An entry that kept answers could stay for eleven rounds

- **Found by** `an_entry_that_starves_its_cascade_rests_with_its_second_hop_within_rounds`, when new rules moved its luck.
- **Cause.** The entry let one answer in twelve through. That is over the 16th at which three rounds are enough, and the next limit needed eight.
- **Fix.** It needs six. An honest entry that a short cut costs two of them, and hostile doors a third of the rest, still has 44% answered.
- **Test.** That one.
- **Cost.** Less margin for an honest entry: 44% against a third, where it was 50%.
