# A restored desk called a reply expired that still waited

**Found by** a model tester of the clients.

**How it showed.** A reply had been posted again, and the desk was then restored. It said *expired* while a phone could still fetch the reply, so a journalist would have sent it twice.

**Cause.** Only the ledger knew of the later posting, and a backup holds none.

**Fix.** Before it calls a reply expired, a desk fetches and opens the letters that it didn't post. It takes those of every thread, since our first version showed the mailbox which letters share one. What it finds is noted apart, so that it changes nothing about posting again.

**Rejected.** Saying *waiting* for as long as any unknown letter lives, which would bring back [the opposite bug](expired-reply-still-waiting.md) for up to 35 days.

**Cost.** After a restore, a desk may fetch its unexpired letters once. Its mailbox sees which it leaves out: those of threads that it no longer has.

**Test.** `a_restored_desk_knows_that_too_whether_a_later_letter_is_that_reply_or_another`.
