# A false dispute is free after the neighbour's real setback

- **Found by** reading the rules for rests.
- **How it shows.** A hostile relay disputes a neighbour that has just pleaded. The neighbour answers alone, and the fourth time in three days it rests alone.
  A relay that can't hear most witnesses pleads too, since it can't tell their outage from its own. It now does so [only once](witnesses-pause-pleaded-twice.md) for each outage.
- **Why it stays.** The authorities see the same two statements when the disputer is honest and the pleader's line really failed it. Any cost to the disputer would then fall on an honest relay for its neighbour's fault, and the two would rest as a pair.
- **Tried on paper.** The pleader could withdraw its setback once its own tally is clear, since it then knows that the dispute is false. But the only cost that a dispute can have is a rest for both ends. The honest relay would sit out three terms, where it now mostly loses nothing, or 128 rounds. And a dispute can't be made to show its grounds: slow rounds leave no signature.
- **Test.** `a_false_dispute_costs_its_signer_though_its_neighbour_has_just_had_a_setback`, which is expected to fail.
