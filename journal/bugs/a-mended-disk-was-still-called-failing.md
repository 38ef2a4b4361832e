# An authority called a mended disk failing until the next agreement

**Found by** a model tester of the operator's tools, who made room after an agreement and saw the alert stay on.

**Cause.** A failure to save votes was forgotten only when votes were next saved, up to a term later.

**Fix.** It is forgotten with its agreement. The document's own save, which is tried until it works, then tells the disk's state.

**Test.** `a_disk_that_was_full_during_an_agreement_is_called_failing_only_until_it_has_room`.
