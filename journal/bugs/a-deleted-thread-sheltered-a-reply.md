# An older thread in Deleted sheltered an erased thread's reply

**Found by** a model tester of the desk's fixes.

**How it showed.** A restored desk erased a thread, and said that its reply was withdrawn. The lost desk had written that reply, and the source still got it.

**Cause.** Other copies' letters went only with a source's very last thread, and this source had an older one in Deleted. The question counted them for any thread.

**Fix.** They count as the latest thread's, both in the question and in the erasure.

**What that missed.** Another model tester had the source write again between a deletion and its erasure, so the thread was no longer the latest. A thread now keeps the claim that it had when it was deleted. `a_deletion_while_the_mailbox_is_away_…` has that case.

**Test.** `the_lost_desks_reply_goes_with_its_sources_latest_thread_and_not_with_an_older_one`.
