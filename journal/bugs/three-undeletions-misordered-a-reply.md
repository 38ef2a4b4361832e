# Three undeletions put a reply before an earlier tip

**Found by** a model tester of the clients, with a model of how threads are joined.

**How it showed.** A reply was written in a source's oldest thread while a newer one was deleted. That one was joined to a third first, and the reply then stood before its tip.

**Cause.** A reply noted only the newer thread's place among threads, which joining raises.

**Fix.** It notes that thread's last tip too, and stays behind it. Longer histories still went wrong, and [a count has replaced this](two-replies-swapped-at-an-undeletion.md).

**Test.** `a_reply_stays_after_the_tips_before_it_though_their_thread_has_been_joined_to_a_later_one`.
