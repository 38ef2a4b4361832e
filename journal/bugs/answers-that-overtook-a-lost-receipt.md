# Answers that came after a lost receipt were not asked for again in time

- **Found by** another deal of the simulator's seed 9401277.
- **How it showed.** A hop was cut off for under half a round. It filed its notice, and phones had their verdict, after fourteen rounds.
- **Cause.** It lost a receipt, and so had to drop the answers that came next. Behind long batches its reminders were three rounds apart: one brought the receipt, and by the next the answers had been let go.
- **Fix.** A hop that has to drop answers for that reason asks at once for the receipts and the answers.
- **Test.** `answers_that_come_without_their_receipts_are_asked_for_again_at_once`.
