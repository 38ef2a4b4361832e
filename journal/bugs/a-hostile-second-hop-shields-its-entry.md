# `entries-keep.toml` misses its floor

- **Found by** a check of the release, which gave the scenario a floor for first tries.
- **How it showed.** It confirms 91.1% of slots, and 87.0% at the first try. Both floors are 95%. Every packet is delivered, and no message is lost.
- **Cause.** Traced on `be6d3257`. Three of its hostile relays become entries. Two rest after six rounds. The third has a hostile second hop, which alone judges it, so it keeps its place for twelve.
- **Fix.** None. Three rounds of loops and a repair's notice take five rounds at least. Three such entries among six cascades then cost 6.25% of 40 rounds' first tries, so this deal misses that floor under any judge.
- **Weighed, and not built.** Later hops could dispute the hop before them for the entry's neglect, as they do for a bad side. They would have to outwait an honest second hop, which takes up to 18 rounds. And they can't see how much room an honest entry had, so they could judge only accepted loops. The two colluders would then accept none.
- **Test.** `phones_get_by_a_fifth_of_the_relays_that_keep_their_answers` is expected to fail. So is `an_entry_that_keeps_answers_rests_though_its_second_hop_colludes`, which shows the cause alone. [One mix of hostile doors](../the-fifth.md) misses its aim for the same reason.
