# Backups that were never written used up the limit

**Found by** a model tester who tried faults that other programs have had.

**How it showed.** After 1,023 failures every backup was refused.

**Cause.** A backup was recorded before its file was written.

**Fix.** The command writes the file, and then records it.

**Test.** `a_backup_that_is_never_written_takes_no_place_among_the_backups`.
