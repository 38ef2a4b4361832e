# A read receipt was lost in a niche that the phone had passed

**Found by** a model tester who reviewed the desk's fixes.

**How it showed.** After a newsroom was put back, a tip was opened, and its source was later told that it had expired with no receipt.

**Cause.** Only the replies of a blind era went again.

**Fix.** The receipts of the thread's unexpired tips go too, once for each such era.

**Test.** `a_receipt_in_a_niche_that_the_phone_has_passed_goes_again_once`.
