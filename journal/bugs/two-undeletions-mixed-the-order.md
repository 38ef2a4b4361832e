# Undoing two deletions put a source's tips out of order

**Found by** a model tester of the clients.

**How it showed.** A source wrote after each of two deletions. With the older undone first, the thread read second, first, third.

**Cause.** A join put all of the older thread in front, though the first join had left the newer with tips from both sides of it.

**Fix.** The two are merged tip by tip, by day and number, and replies stay with the tip before them.

A model tester who reviewed that then answered the older thread between the two undeletions, and the answer stood too early. Nothing stored could place it, so such a reply now notes which thread it has overtaken.

**Tests.** `a_sources_deleted_threads_join_in_whichever_order_they_come_back` and `a_reply_between_two_undeletions_stays_the_last_word`.
