# The desk's ledger dated each tip to the hour

**Found by** a model tester of secrecy.

**How it showed.** The test tips that followed a tip counted its age.

**Cause.** Names were appended in the order in which they came.

**Fix.** Each save writes them all afresh, sorted.

**Test.** `the_ledger_keeps_its_names_and_not_the_order_in_which_they_came`.

**Cost.** About 50 bytes for each tip of the last five weeks, at each save.

**At first** it appended past 16,384 names, for fear of quadratic work in a flood, so a flooder could bring the leak back. But tips now come by the pool, with a few saves for each, and the exception is gone
(`so_does_the_long_ledger_of_a_flood`). We also weighed a sorted tail beside a seldom-written body, which would date a tip among the flooder's own, and files divided by name, which would take a sync each.
