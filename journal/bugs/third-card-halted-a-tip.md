# A third card halted a tip that was still leaving

**Found by** a model tester of [the bound on sendings](feigned-losses-resent-tips.md), which caused it.

**How it showed.** A newsroom changed its work three times while a long tip was leaving. The phone stopped sending for 5 to 10 days, while its commands said that `read` would send the rest.

**Cause.** It sealed the tip afresh, which threw away what was stored, and then might not start over. We had counted that wait as a cost, and missed that nothing told the source.

**Fix.** Such a tip is not sealed afresh until it is stored. The desk keeps its old keys, and finishing adds no sending. A take-over still starts it over.

**Cost.** The rest of it leaves under a key that has been replaced, as it always has from a locked phone. That takes three changes of key during one sending.

**Test.** `nor_do_they_start_a_long_tip_over_more_often_or_keep_it_from_arriving`. Its earlier form asserted the halt.
