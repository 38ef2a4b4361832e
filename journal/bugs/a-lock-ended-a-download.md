# A lock ended a download in silence

**Found by** a model tester of the desk, as a suspicion.

**How it showed.** If the session lapsed while a backup or an export was coming, the page went to the lock screen with no file and no word.

**Cause.** The page's script receives the file, so leaving the page ends it.

**Fix.** The page empties itself as before, but stays until the download has ended, and its cover says how. A backup that ends after
the lock is saved, and the cover says that the desk won't count it.

**Rejected, on paper.** Counting a download as use would keep an abandoned screen unlocked.

**Test.** `test_a_lock_empties_the_page_and_says_how_its_download_ends`.

**Cost.** One more click to reach the lock screen.
