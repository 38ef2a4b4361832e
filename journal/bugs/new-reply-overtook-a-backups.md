# A restored desk's first reply overtook its queued ones

**Found by** a model tester who read [the fix for tried backups](trying-a-backup-sent-a-reply.md), which caused it.

**How it showed.** A restored desk said that no replies were queued, though its backup held one. The first new reply then reached the mailbox ahead of that one.

**Cause.** Counting a reply and posting it were one step, so holding the replies back also hid them. A new one was posted before the trial ended.

**Fix.** Replies are always counted. While the desk holds any it posts none, and once it is put to use it posts them all, oldest first.

**Test.** `a_restored_desk_counts_its_queued_replies_and_sends_them_ahead_of_a_new_one`.
