# After a restore, a reply stood in different places at the two ends

**Found by** a model tester of the core.

**How it showed.** A restored desk answered a thread without opening it. The desk had the reply after the first tip, and the phone after the third.

**Cause.** A reply never stands above an earlier one. The phone had such a reply, which the backup lacked.

**Fix.** The desk also goes by the tips that the mailbox's letters answer.

That left a desk that replied before it had read the mailbox, or after that letter had expired. It now moves its reply down when it learns of the earlier one or of its tip, and its notes mark each tip that has been answered.

**Cost.** A command that replies sends one more note.

**Test.** `a_restored_desk_puts_a_reply_where_the_phone_will_below_one_that_only_the_mailbox_has`, and the three after it.

**Both at once** was found by a model tester of the fix: a mark didn't say whether its reply came before this one. A reply now takes its place when it is first
posted, after the notes have been read, and every mark by then is an earlier reply's. It tells the phone that place, so a phone that missed the expired reply agrees too.
It also leaves a mark of its own, or a backup that posts it again would move it below later replies' tips. That costs one more mark for each reply.
The tests are `so_does_one_that_replies_after_that_…` and `a_backups_queued_reply_keeps_its_place_…`.
