# A false dispute is free after the neighbour's real setback

- **Found by** reading the rules for rests.
- **How it shows.** A hostile relay disputes a neighbour that has just pleaded. The neighbour answers alone, and the fourth time in three days it rests alone.
  A relay that can't hear most witnesses pleads too, since it can't tell their outage from its own. So in seed 13004466 a pause of all witnesses let four hostile relays have two sound ones take short rests.
- **Why it stays.** The authorities see the same two statements when the disputer is honest and the pleader's line really failed it. Any cost to the disputer would then fall on an honest relay for its neighbour's fault, and the two would rest as a pair.
- **Tried on paper.** The pleader could withdraw its setback once its own tally is clear, since it then knows that the dispute is false. But the only cost that a dispute can have is a rest for both ends. The honest relay would sit out three terms, where it now mostly loses nothing, or 128 rounds. And a dispute can't be made to show its grounds: slow rounds leave no signature.
- **Left to try.** In that seed and in 13006269, the relay signed its one setback again for a place in the next epoch, which began within four rounds. So it pleaded twice, and that brought the short rest. It could leave a setback alone once pongs say that it is spent.
- **Test.** `a_false_dispute_costs_its_signer_though_its_neighbour_has_just_had_a_setback`, which is expected to fail.
