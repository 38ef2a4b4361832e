# A pause on the desk's link showed each tip

**Found by** a model tester of secrecy.

**How it showed.** The post after a fetch came 2 to 12 ms late if the fetch held a tip.

**Cause.** The page was written first. Marking first only moved the pause to the next fetch.

**Fix.** A served desk sends on a beat of a sixteenth of a round, and writes just after a beat.

**Test.** `an_open_desk_sends_only_on_its_beat_whether_or_not_a_tip_has_come`.

**Cost.** A few beats for each tip and each command. A write that takes longer than a beat still shows.
