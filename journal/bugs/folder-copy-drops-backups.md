# A folder that was put back dropped later backups

**Found by** a model tester of known limits.

**How it showed.** A backup that was never cut off opened no tip after the next rotation. So did one made on a full disk.

**Cause.** The list of backups was on the desk's disk, and only a restored desk took it from the spares.

**Fix.** Each spare ends in a voucher made with the newest reading key, and a desk serves any backup that is so vouched for. Spares that hold no new key leave without waiting for the disk.

**Test.** `a_folder_that_is_put_back_serves_a_newer_backup_and_says_so_until_a_cut_off` and `a_backup_that_was_made_on_a_full_disk_opens_later_tips`.

**Cost.** A thief who backs up a recent copy can't always be told from this: see [thief-adds-a-backup.md](thief-adds-a-backup.md). So the desk warns until a cut-off, after which no earlier copy can vouch.
