# Joined threads forgot who had seen what

**Found by** a model tester of the clients.

**How it showed.** After an undeletion, a tip that was written without the reply above it had no mark, a reply went above a tip that its writer had read, and "cleared by legal" was dropped beside "not yet cleared by legal". A reply that was held for a colleague's then stood below a tip that its writer was never shown.

**Cause.** Marks and sights looked at one thread, and none was recorded for a thread of one message. Notes were compared by words. The refusal showed only replies.

**Fix.** A tip is held against the latest reply in any of its source's threads. A sight is recorded wherever a thread may be joined, and the later of two is kept. Notes are compared by whole lines. The refusal shows the tips above the colleague's reply, and looks in every part of a long thread, which reading had suggested that it didn't.

**Cost.** None.

**Test.** Four in `tests/desk/crossings.rs`, `joining_threads_keeps_a_note_that_is_only_part_of_a_line_in_the_other` and `a_reply_waits_once_for_a_colleagues_in_another_part_of_a_long_thread`.
