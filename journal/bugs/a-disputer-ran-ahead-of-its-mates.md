# A hop that had disputed once went on to dispute a sound neighbour

**Found by** a sweep of fresh seeds, in 220000872. The entry, the fourth hop and the exit of one cascade paused for 14 rounds. The other two were sound, and rested as a pair.

**Cause.** The second hop disputed the entry for a lost batch. The third was shown that, so it emptied its tallies and wrote off the rounds that it had yet to judge.
The signer emptied its tallies, but went on to count those rounds. That put it 20 points ahead, where the margin is 8. So it disputed the third hop before that one could dispute the fourth.

**Fix.** A hop that signs a dispute writes off the same rounds as those that it shows.

**Test.** `two_sound_hops_do_not_dispute_each_other_when_the_rest_of_their_cascade_pauses`, and the kept seeds.

**A wrong guess.** The seed passed once another fix to the tallies had landed, and looked mended. One of 24 other deals of its scenario still failed.

**Cost.** A hop's second dispute comes up to nine rounds later.
