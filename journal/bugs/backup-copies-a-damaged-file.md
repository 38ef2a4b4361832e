# A backup copied a damaged file

**Found by** a model tester of the newsroom.

**How it showed.** Four bytes of a page went bad under an open desk. `backup` exited 0, and the restore lacked the page.

**Cause.** The files were copied unread.

**Fix.** A backup is written from memory. The desk also reads its pages back at a backup and once a day, and rewrites a bad one.

**Test.** `a_page_that_goes_bad_under_an_open_desk_is_whole_in_a_backup_and_written_again`.

**Cost.** A page that goes bad at a locked desk is still the only copy. A second copy on the same disk was not built: erasing would have to remove both on a full disk, and each write would double.
