# An old backup's threads were erased at its first unlock

**Found by** a model tester who tried faults that other programs have had.

**How it showed.** A thread that had been put on hold after the backup was gone 15 s after the restore.

**Cause.** A restored desk was like any other to retention.

**Fix.** `restore` leaves an empty file, since it has no key, and the first unlock gives every thread a week. A warning counts those that are past the limit.

**Test.** `the_overdue_threads_of_an_old_backup_get_a_week_and_a_warning`.
