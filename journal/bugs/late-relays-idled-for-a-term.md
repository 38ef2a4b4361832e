# Relays that were away for the draw stayed idle for a term

**Found by** a model tester of the core. Fifteen relays came back from an outage a few rounds apart. The draw made one cascade, and ten relays waited for the next.

**Cause.** No repair could make more cascades than the draw had.

**Fix.** Under rules 4 the bound is the most that any directory of the last four terms has.

**Test.** `relays_that_were_away_for_the_draw_get_their_cascades_back_within_rounds`.
