# A withholder's link was never cut in a term of many repairs

- **Found by** the checker, in `siege-long.toml`, which never settled.
- **How it showed.** Five cheats counted as unpunished after two draws.
- **Cause.** Traced on `be6d3257`, with the same mix on 120 relays and a term of 900 rounds, and on 300 relays and a term of 300. They are the `withhold` relays: both in the first run, and four of five in the second. All were suspended in time, but lost no link. They failed in about epoch 4, a repair, and the draw was epoch 32 or 33.
  Evidence about a repair lasts 24 epochs, so that an enemy [can't cut its way to whole cascades](../fishing.md#cuts). A link that the draw had made was meant to be exempt. But [cuts now wait for the draw](../cuts-at-draws.md), and the evidence expires before it can make one.
- **Fix.** Evidence against a drawn link is filed under its term's first epoch, so it lasts, and a report holds it once. Authorities must compute that alike, so it begins with version 3 of the protocol.
- **Test.** `a_drawn_link_that_failed_in_an_early_repair_is_cut_however_many_follow`. Its twin on the first version is expected to fail.
- **Left.** For a link that a repair made, the rule must stay: without it the enemy holds whole cascades 5.3 times as often as chance. The two may then be neighbours again, in about one draw of 200 once the suspension is over. Scenarios run on the first version, so `siege-long.toml` still fails this check.
- **Wrong guess.** That any smaller network would show it. Three deals of 60 relays passed, since none had over 20 documents.
