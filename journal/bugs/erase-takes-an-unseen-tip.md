# Erasing a deleted thread took its source's new tip

**Found by** a model tester of the newsroom.

**How it showed.** `delete --for-good` erased a tip that it had just fetched, and left the deleted thread.

**Cause.** The new thread takes over the id and the name, and the command preferred the one that was not deleted.

**Fix.** It prefers the deleted one. Both kinds of deletion spare a thread that has had a tip since the command began. A served desk may have fetched it earlier, so erasing also spares an unread follow-up.

**Test.** `a_command_deletes_no_tip_that_came_since_and_erases_no_unread_follow_up`.

**Cost.** A thread with unread follow-ups has to be read or deleted before it is erased.
