# A restored phone stopped looking for replies

- **Found by** a model tester of the clients.
- **How it showed.** A source restored a quiet conversation, and came back after six weeks. Every `read` exited 0 with `looked`, though a reply waited.
- **Cause.** The monthly card put the phone's announcement in doubt, and in the same step it expired and was dropped. With no tip of its own, the conversation then had nothing for a desk to answer, and never read again.
- **Fix.** A restored conversation always has an announcement unless something of its phone's has arrived, and one that never wrote renews it, so the desk doesn't forget it either. It is made in the same step, before a look can end without it.
- **Cost.** On a restored phone that has neither written nor had a letter, one look in 35 days waits for the desk.
- **Test.** `a_restored_phone_that_has_had_no_letter_still_looks_after_five_weeks_and_a_new_card`.
