# The desk deleted copies of its files

**Found by** a model tester of the operator's tools.

**How it showed.** `threads-00000000.bak` was gone after the next command.

**Cause.** Any `threads-*` that was no page was taken for a draft that a crash had left.

**Fix.** Only the store's own `.new` files are removed.

**Test.** `a_missing_page_is_reported_and_fetched_again_but_an_emptied_one_is_not`.
