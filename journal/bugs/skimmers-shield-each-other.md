# Entries that skim shield each other

**Found by** running the ignored test `tips_get_past_every_obstructor`. One entry lost three quarters of its packets or their answers, and rested only after 30 rounds. Promise 5 says 18.

**Cause.** The second hop expects as large a share of loops to be answered as at the other entries together. Of three entries, two skimmed. So that share was about 63%, and the entry's own
quarter was over a third of it. Only the limit of two thirds applies then, and that takes 24 rounds. We read this from the placements and the rule, and did not log the counts.

**Still open.** Nothing has been tried. Comparing with the best other entry needs witnesses to count each apart, and a pong has only their sum. With many cascades, a third of the entries can lower the sum by only a quarter.

**Test.** `an_entry_that_skims_rests_in_time_though_another_of_the_three_skims_too`, which is expected to fail.
