# A long thread stopped being live

**Found by** a model tester of the desk.

**How it showed.** After 35 pictures, an answered source's next tip looked like a stranger's, and Delete all took it unread.

**Cause.** A new part inherited star, hold and assignee, but being answered was read from its own messages.

**Fix.** Each part records that another has been answered, and an unlock spreads that over older desks' parts. It stays if the first part is erased. Delete all spares every part if any has notes or a draft.

**Cost.** Two bytes a thread, and so version 5 of the desk's files, which 0.5.0 refuses as newer.

**Test.** `the_next_part_of_an_answered_thread_is_live_even_once_the_first_has_gone`.
