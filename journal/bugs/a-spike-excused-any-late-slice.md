# The checker let any spike excuse any late slice

- **Found by** a model that read the checker.
- **How it could show.** An exit's word that a slice had failed passed as `delivered_late` if a spike was on anywhere, though the exit and the mailbox both had room. A mailbox that is slow by itself would have passed.
- **Fix.** It takes the rule for untimely links: an end had no core, or the spike filled that end's line or core while the slice was out.
- **Test.** `a_spike_excuses_no_late_slice_whose_own_ends_had_room` failed before. Two older tests had a spike that loaded nobody, and expected the excuse. They now make the exit busy for that, and expect none when it is idle.
- **Cost.** None.
