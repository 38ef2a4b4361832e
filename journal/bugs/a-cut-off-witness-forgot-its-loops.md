# A witness that was cut off forgot its loops

- **Found by** a model tester of the path, in the lab on real processes.
- **How it showed.** A relay dropped an acknowledged loop and was never expelled. The witnesses had been cut off between their uploads and the entry's receipt.
- **Cause.** A loop was followed only once its receipt had come. If its call ended first, its secrets were dropped, though the entry had signed for it.
- **Fix.** Such a loop is traced as one from before a restart is. A trace that falls due while most of the batch's relays are unheard is made again when they are back.
- **Test.** `a_drop_of_a_loop_is_convicted_though_its_witness_was_cut_off_before_the_receipt_came`.
- **Cost.** A loop that a door lost is kept for ten rounds, and its batch's trail is fetched within the budget for late loops.
