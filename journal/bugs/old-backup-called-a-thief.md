# Trying a backup of 0.1.0 made the real desk warn of a thief

**Found by** a model tester of the clients.

**How it showed.** After the backup was opened in a scratch folder, the real desk warned for good of a backup that it had no record of.

**Cause.** A desk of 0.1.0 derives stand-ins for its backups from its place in the chain of keys. The backup's were others, and it published copies for them.

**Fix.** While such a desk is on trial and has made no backup, it leaves the copies at the mailbox alone. They already reach every backup of that release.

**Test.** `trying_a_backup_of_version_1_that_is_a_key_behind_raises_no_alarm`.
