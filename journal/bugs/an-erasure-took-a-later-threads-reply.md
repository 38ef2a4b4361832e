# Erasing an old thread withdrew a later thread's reply

**Found by** a model tester of the clients.

**How it showed.** A restored desk deleted a thread before it had fetched that source's later tip. The tip came as a live thread,
and the lost desk's confirmed reply to it was withdrawn.

**Cause.** Other copies' replies went with what seemed the source's latest thread, judged before the desk had every tip.

**Fix.** A reply names the tip that it answers. It goes at once if that tip was erased, stays if the desk has it, and otherwise
waits until every tip has been fetched.

**Test.** `a_deletion_before_catching_up_spares_the_lost_desks_reply_in_a_later_thread`.

**Cost.** None. A reply of a release that named no tip still goes by its date alone.
