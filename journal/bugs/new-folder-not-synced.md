# A power cut after `init` could lose the new folder and its key

**Found by** reading, and then traced by a model tester.

**How it showed.** No system call synced the folder above a new home before `init` exited 0. No power was cut.

**Cause.** `folder::claim` made folders and synced nothing.

**Fix.** It syncs the folder above each one that it makes.

**Test.** `each_new_folder_has_its_name_synced`, which sees the syncs that are asked for and can't cut the power either.
