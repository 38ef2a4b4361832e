# Undoing two deletions put a source's tips out of order

**Found by** a model tester of the clients.

**How it showed.** A source wrote after each of two deletions. With the older undone first, the thread read second, first, third.

**Cause.** A join put all of the older thread in front, though the first join had left the newer with tips from both sides of it.

**Fix.** The two are merged tip by tip, by day and number, and replies stay with the tip before them.

**Test.** `a_sources_deleted_threads_join_in_whichever_order_they_come_back`.
