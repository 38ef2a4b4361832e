# A reply marked an unseen follow-up as read

**Found by** a model tester of the newsroom.

**How it showed.** The source was told that it was read, and the list showed no sign of it.

**Cause.** A reply marked the whole thread, just after a fetch.

**Fix.** It does so only for a source's single tip. The case then still failed, because the list previewed the reply. It now previews the last unread tip.

**Test.** `a_reply_leaves_a_follow_up_that_nobody_has_opened_unread`.
