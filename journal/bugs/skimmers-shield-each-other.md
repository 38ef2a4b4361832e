# Entries that skim shielded each other

- **Found by** running the ignored test `tips_get_past_every_obstructor`.
- **How it showed.** One entry lost three quarters of its packets or their answers, and rested only after 30 rounds. Promise 5 says 18.
- **Cause.** The second hop expected as large a share of loops to be answered as at the other entries together. Of three entries, two skimmed. So that share was about 63%, and the entry's own quarter was over a third of it.
- **Fix.** A witness sums only the better half of the other entries. It ranks them over all 32 rounds, since the best of one round would only be the luckiest.
- **Wrong guess.** We thought that a pong would have to count each entry apart. The witness can choose, and the pong's layout is unchanged.
- **Test.** `an_entry_that_skims_rests_in_time_though_another_of_the_three_skims_too`. Its checker allows 24 rounds.
- **Cost.** Where all entries lose loops, a little more is expected of each. Witnesses of 0.5.0 still sum them all.
