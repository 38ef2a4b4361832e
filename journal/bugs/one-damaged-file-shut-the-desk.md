# One damaged file shut the desk for good

**Found by** a model developer, who gave the pages of threads a second copy and noted the two files that had none.

**How it showed.** With `settings` or `staff` damaged or missing, nobody could open the desk. All since the last backup was lost, though every thread was whole on the disk.

**Cause.** They hold the only copies of the reading keys and of the store's key.

**Fix.** Each has a twin, as a page has. An unlock or a backup replaces a bad copy from the other, and the desk says so.

**Cost.** One more sync when either changes.

**Tests.** `a_desk_loses_nothing_when_either_copy_of_its_keys_or_its_staff_goes_bad_time_after_time` and `no_twin_keeps_a_key_or_a_member_that_its_file_has_lost_wherever_the_power_fails`.
