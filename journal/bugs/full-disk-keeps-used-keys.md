# A full disk kept keys that should have been erased

**Found by** a model tester who read the release's changes.

**How it showed.** A used mix key was still in its file 120 rounds later. A mailbox's keys had the same fault.

**Cause.** Erasing a key rewrites the file through a draft, which needs room.

**Fix.** If there is no room, the file is removed and then written again. A relay offers no key until that has worked.

**Test.** `a_used_mix_key_leaves_a_full_disk_and_the_others_return_with_room`.

**Cost.** A server that restarts while its disk is still full has lost its other keys too. That is a lapse for a relay; a replica gets them from its peers or its desk.
We didn't overwrite in place, since a torn write would leave a file that stops the start.
