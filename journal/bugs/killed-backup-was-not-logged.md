# A backup whose command was killed was not in the log

**Found by** the model developer who [moved its entry](log-was-not-what-was-done.md) to after the file was written.

**How it showed.** `desk backup` was killed once its file had a name. The file restored, with every thread, and the log had nothing.

**Cause.** The command writes the file and the desk writes the log, so no order of two writes makes them one. Logging first had listed backups that were never written.

**Fix.** The desk saves "began to back up" before any byte leaves it, which is true whatever follows. The command then turns that into "backed up", or withdraws it if no file came of it.

**Tried on paper.** Keeping the file's last bytes back until the entry is saved only moves the gap: the log would then claim a backup that doesn't restore.

**Cost.** One more write of the settings for each backup. A backup that is refused takes a second unlock.

**Tests.** `a_backup_whose_command_is_killed_before_it_is_recorded_stays_in_the_log`, and `test_a_backup_is_logged_though_its_command_is_killed_…` on the program.
