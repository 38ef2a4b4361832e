# A relay that was paused for 14 rounds could not clear itself

- **Found by** a model tester of the directory.
- **How it showed.** It woke and answered everything, and was charged with silence.
- **Cause.** Its batch was too late by then, so its only answer was a refusal, and authorities let a relay's own refusal void nothing.
- **Fix.** Under rules 4 it voids reports that the relay owes a receipt. A hostile relay gains nothing, since a late receipt always did. It still voids none about a batch or answers that the relay has kept.
- **Test.** `a_relay_that_wakes_too_late_for_its_batch_clears_itself_by_refusing_it`.
- **Cost.** None.
