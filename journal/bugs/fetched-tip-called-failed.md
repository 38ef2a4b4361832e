# A tip in the desk's inbox was called failed

**Found by** a model tester who reviewed the phone's fixes.

**How it showed.** A desk fetched a tip, its source cleared it, and a copy of that desk took over. The phone said *failed*, which invites a second sending.

**Cause.** *Failed* stood for "can't be sent any more", and was read as "didn't arrive". The same held for a tip that arrived whole, lost its last answer and then ran out of time.

**Fix.** A new state, *in doubt*. *Failed* is kept for a tip of which some never left. That all has left is on disk before the last packet goes, while the vault is locked too. A receipt turns either into *read*.

**Rejected.** A receipt for fetching. It would show a source when a desk is open, and its absence would still prove nothing.

**Cost.** Programs meet one more state. A short tip to a mailbox that was down throughout is in doubt too.

**Tests.** `a_cleared_tip_is_in_doubt_after_a_take_over_until_a_desk_that_fetched_it_opens_it` and `a_tip_that_all_left_is_not_called_failed_for_want_of_an_answer_even_if_it_left_while_locked`.
