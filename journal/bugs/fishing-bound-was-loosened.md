# An enemy could buy a wholly hostile cascade, and the suite passed it

**Found by** a model that compared the checks with their history. Two enemies held a whole cascade 2.8 and 3.9 times as often as chance. The aim is 2.1, and their bounds had been set to what was measured.

**Cause.** Each rebuilt cascade makes five new fives, and a lapse or a flood bought any number of them.

**Fix.** A stint rebuilds six cascades for damage that nobody paid for, unless a quarter are missing. Both enemies now meet 2.1. `../fishing.md` has the designs, and the plain ration that failed.

**Tests.** `a_stint_rebuilds_six_cascades_for_nothing_and_the_rest_come_back_with_their_relays`, `the_ration_never_keeps_a_quarter_of_the_cascades_closed`, and the anonymity suite, whose control has no ration.

**Cost.** One byte in the record. Up to a quarter of the cascades can stay broken until their relays return, or the next draw.

**Still open.** An enemy that floods twenty relays at a time gets 5.1. Its row is marked `missed`.
