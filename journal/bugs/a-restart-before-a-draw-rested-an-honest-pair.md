# A restart just before a draw rested an honest pair

- **Found by** a sweep of 1,200 drawn seeds. Seed 270000146 failed on `8553315a`.
- **How it showed.** Hop 4 of a new cascade stalled and granted nothing. Hop 2 disputed hop 3, and the two rested, though both were honest.
- **Cause.** Traced on that commit, by ending the run at ten different times and reading both relays' statuses. Hop 3 had restarted in the round before the draw. It left the four rounds after that out of its tally, which gave hop 2 a lead of 16 points where the margin is 8. But its setback was for its old place, and the new place's record had no missed rounds, so it held no excuse.
- **Fix.** Tallies leave out only what the place's own record says was missed, and that record also gives the excuse. A new place takes over a mishap only if a setback for it would reach that place, which one for a restart or a disk doesn't. So hop 3 counts every round, and disputes the staller first.
- **Wrong guess.** The report listed hop 3's short pauses, and we first blamed those.
- **Test.** `a_relay_that_restarts_just_before_a_draw_still_disputes_before_the_hop_above_it`. Without the fix, hop 2 disputes hop 3 on each of its seeds. The first seed is kept. It has the same cascades as before, and hop 3 now rests with the staller.
- **Cost.** None that we know of.
