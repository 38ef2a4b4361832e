# Two commands marked as read a follow-up that they had only just fetched

**Found by** a model tester of the clients.

**How it showed.** After `mark --undo unread`, or a `reply` to a thread that had been deleted, the source was told *read* of a tip that nobody had been shown.

**Cause.** `mark` fetched and then marked everything. [A reply marks a source's single tip](reply-marks-an-unseen-tip-read.md), and left deleted threads out of that count.

**Fix.** `mark` spares a thread that was written in since the command began, as `delete` does, and exits 1. A reply counts deleted threads too, and marks only a tip that is its phone's first, which covers erased ones.

**Tests.** `a_command_does_not_mark_as_read_a_follow_up_that_it_has_itself_fetched` and `a_reply_leaves_unread_a_follow_up_to_a_thread_that_was_deleted_or_erased`.
