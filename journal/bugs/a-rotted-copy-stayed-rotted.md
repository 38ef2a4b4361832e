# A relay never fetched a damaged copy of a document again

**Found by** a model tester, by reading.

**Cause.** A relay went by its files' names, and read one only when the seats had lost it, which is too late.

**Fix.** It reads one copy back every eight pings, and asks a witness for any that is damaged. Most are older than the directories that either holds,
so the relay checks the certificate afresh, and a witness lends any relay one such document between two pings.

**Test.** `a_relays_copy_that_has_rotted_is_fetched_again_unasked`.

**Cost.** About 100 KB read every 32 s. A full set of 1,024 is looked over in nine hours.
