# A backup of 0.1.0 reached only 24 later keys

**Found by** a model tester of the operator's tools.

**How it showed.** After 25 rotations and the upgrade, the backup opened no tip.

**Cause.** The upgrade stepped 24 keys along the old chain, where 0.1.0 stepped 10,000.

**Fix.** A restored desk walks up to 10,000 keys to find its spares, or the key of a waiting tip, when the first 24 fail.

**Test.** `a_backup_of_version_1_gets_later_keys_however_far_behind_or_ahead_it_is`.

**Cost.** A search that fails takes about a second, so tips start at most eight in one unlock.
