# An answered thread was listed as unanswered

**Found by** a model tester of upgrades.

**How it showed.** A script that acknowledges each thread whose `replied` is false sent one source four replies.

**Cause.** `replied` meant that the last message is a reply, but a reply stands above any tip that its writer has not opened.

**Fix.** A thread records whether a reply was written after its last tip came. The marks of crossed tips could not tell, since a tip that comes after the reply gets one too.

**Cost.** A thread that 0.5.0 left in that state counts as unanswered until its next reply.

**Test.** `a_reply_above_an_unopened_follow_up_counts_as_replied_until_the_source_writes_again`.
