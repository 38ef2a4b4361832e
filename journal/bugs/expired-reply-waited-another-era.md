# An expired reply was said to wait for five more days

**Found by** a model tester of the clients.

**How it showed.** A reply from the day on which an era ended was still waiting three days after the mailbox had dropped it.

**Cause.** The desk stores only the day, and gave that whole day to the later era.

**Fix.** On that day the ledger decides, if it knows what is in each of the thread's letters. The desk also looks when an era turns, and not only when a day does.

**Test.** `a_reply_from_the_day_of_an_eras_turn_is_called_expired_with_the_era_that_it_went_in`.
