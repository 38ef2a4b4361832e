# After a restore, a reply stood in different places at the two ends

**Found by** a model tester of the core.

**How it showed.** A restored desk answered a thread without opening it. The desk had the reply after the first tip, and the phone after the third.

**Cause.** A reply never stands above an earlier one. The phone had such a reply, which the backup lacked.

**Fix.** The desk also goes by the tips that the mailbox's letters answer.

**Cost.** None. The ends can still differ if that letter has expired, or the desk has not yet read the mailbox.

**Test.** `a_restored_desk_puts_a_reply_where_the_phone_will_below_one_that_only_the_mailbox_has`.
