# A backup skipped a file that had changed

**Found by** a model reviewer of the storage specification, which told operators to pass `--checksum`.

**Cause.** Every write set the file's time to that day's midnight. A vault, a page or a key ring that was written again on the day of its backup kept its size and time, which is all that rsync compares.

**Fix.** Each write moves the time to another second of the day. The order is a permutation under a key that is only in memory, one for each file. So one time is uniform, several don't count the writes between them,
and none comes twice in 86,400 writes. Reading a file, or the beat, leaves a drawn time alone.

**Not chosen.** A fraction of a second: rsync ignores it. A counter from a random start: it never repeats and mostly rises, but a backup and a seized disk together would count the writes between them.

**Cost.** Times may lie up to a day ahead, of which `tar` warns, and don't rise, so `--update` is now unsafe for files that grow too. The key is new at each start, so across a restart one change in 86,400 still looks like none.
No rule without stored state or a leak avoids that.

**Tests.** `a_file_that_has_changed_looks_changed_to_a_backup_program`, `a_files_time_of_writing_says_neither_when_nor_how_often` and `a_file_that_has_not_changed_keeps_its_time`.
