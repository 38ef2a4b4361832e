# A report that nobody joined made a later restart stop agreement

**Found by** a model tester of the fix for the fork at four seats. One witness missed a relay for a few rounds. Much later, with one seat down, its idle authority was restarted and sat out.

**Cause.** The authority had reported alone for a repair, and a report was enough for its witness to note that it had begun.

**Fix.** Only a vote or a view needs that note. A forgotten report can't split a decision.

**Test.** `a_report_that_nobody_joined_does_not_make_a_later_restart_wait`.
