# A desk that was locked for 95 days took its own card for another's

**Found by** a model tester who tried faults that other programs have had.

**How it showed.** It never renewed, and said that the root key might be stolen.

**Cause.** The old key was erased while the new card waited for its spares.

**Fix.** The key of the card that two replicas list is never erased.

**Test.** `a_desk_that_was_locked_until_its_key_was_due_to_be_erased_renews_it`.
