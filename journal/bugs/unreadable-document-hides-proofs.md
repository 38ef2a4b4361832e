# One unreadable document hid later proofs from the status page

**Found by** a model tester, as a lead. We confirmed it by reading, and not on a running witness.

**Cause.** The page reads one archived document a round, and always chose the first that it lacked.

**Fix.** Those that it lacks take turns.

**Test.** `a_document_that_cannot_be_read_keeps_no_other_from_being_read`, on the choice alone.
