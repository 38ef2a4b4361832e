# The desk's ledger dated each tip to the hour

**Found by** a model tester of secrecy.

**How it showed.** The test tips that followed a tip counted its age.

**Cause.** Names were appended in the order in which they came.

**Fix.** Each save writes them all afresh, sorted.

**Test.** `the_ledger_keeps_its_names_and_not_the_order_in_which_they_came`.

**Cost.** Up to 400 KB for each save. Past 16,384 names it appends, and sorts once half of them are new, so `so_does_a_ledger_that_is_too_long_to_sort_at_each_save` is expected to fail.
