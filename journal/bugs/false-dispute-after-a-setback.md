# A false dispute is free after the neighbour's real setback

- **Found by** reading the rules for rests.
- **How it shows.** A hostile relay disputes a neighbour that has just pleaded. The neighbour answers alone, and the fourth time in three days it rests alone.
- **Why it stays.** The authorities see the same two statements when the disputer is honest and the pleader's line really failed it. Any cost to the disputer would then fall on an honest relay for its neighbour's fault, and the two would rest as a pair.
- **Test.** `a_false_dispute_costs_its_signer_though_its_neighbour_has_just_had_a_setback`, which is expected to fail.
