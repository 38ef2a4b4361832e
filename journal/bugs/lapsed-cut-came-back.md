# A cut that had lapsed came back

**Found by** a model tester of the core. A link that a repair had made was cut, and the cut lapsed. The third draw joined its ends, and the old notice cut it again.

**Cause.** The builder took the last draw's links for those of the notice's term, and so gave the cut the four draws of a drawn link.

**Fix.** Under rules 4 those links count only for a notice of their own term.

**Test.** `a_cut_that_has_lapsed_does_not_come_back_when_a_draw_joins_its_ends`.
