# A site that was cut off pleaded nothing

- **Found by** a model tester of the path, on real processes, and by the scenario `half-partition`.
- **How it showed.** Six relays of ten shared an uplink that was down for 14 rounds. Five or six of them pleaded nothing, and sound relays outside the site rested in pairs with them. In `half-partition`, two relays that phones could reach throughout rested alone.
- **Cause.** Two. Only a witness's first pong after a gap tells of the gap. A connection that comes back delivers several at once, the driver reads them all before a poll, and the relay looked only at each witness's last. The simulator loses what crosses a partition, so it never made such a burst. Second, where the witnesses were split five to four, relays on the side of five took themselves for the whole network, and disputed their neighbours on the other.
- **Fix.** The relay reads every pong. It is unsure, and so disputes nobody, while it hears fewer than a quorum of witnesses. It still pleads only on the word of most.
- **Test.** `relays_of_a_site_that_was_cut_off_own_to_it_though_their_pongs_come_in_a_burst`, in which three of six pleaded before, and `a_partition_that_leaves_neither_side_a_quorum_rests_nobody`.
- **Cost.** With four seats of nine away, relays keep no tally against an obstructor. No document could rest it in that time. With four seats nothing changes.
- **What failed.** With only that, the case still rested a pair. All six pleaded, and a repair spent their pleas and kept the cascades. A neighbour's tally then filled with the same outage's last rounds, and its second dispute met no plea. A hop now empties its tallies when an epoch ends in which its cascade had a dispute. The test is `an_outage_that_has_been_answered_for_brings_no_second_dispute`. We didn't let a drain do the same: a hostile hop could show one to its neighbour alone, and so have the next hop's tally fill first.
