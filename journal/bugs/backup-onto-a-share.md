# A backup to a share failed

**Found by** a model tester who tried faults that other programs have had.

**How it showed.** Where a folder can't be synced, `backup` wrote the file and exited 1. Without hard links or an exclusive rename, it wrote nothing. The errors were injected, and no real share was tried.

**Cause.** Writing a new secret needed both.

**Fix.** A folder that refuses a sync is left unsynced. If the file can't be named exclusively, its name is claimed with an empty file, which the draft then replaces.

**Test.** `a_file_gets_its_name_without_links_or_a_folders_sync_and_overwrites_none`.
