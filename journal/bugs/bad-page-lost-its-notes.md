# A file of threads that went bad at a locked desk lost its notes

**Found by** a model reading the manual's limits.

**How it showed.** One flipped byte cost a few hundred threads their notes, replies and holds, and every tip that the mailbox had dropped.

**Cause.** Each page was in one file. Only an open desk had another copy, in memory.

**Fix.** The empty file that marked each page now holds the same bytes, and either stands in for the other. It is written second, and compared at each unlock, so that a power cut between the two leaves no erased thread behind.
Without room it is emptied, and the change still counts, since erasing is how a full disk gets room.

**Cost.** Threads take twice the room, a change one more sync, and an unlock reads twice as much. Both files are on one disk, so a backup is as necessary as before. The keys' two files are still single.

**Tests.** `the_notes_in_a_page_that_goes_bad_at_a_locked_desk_come_back` and `a_thread_that_a_power_cut_left_erased_does_not_come_back_from_its_pages_twin`.
