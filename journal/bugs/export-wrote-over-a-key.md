# `coalition export` wrote over a root key

**Found by** a model tester of stored formats.

**How it showed.** `export --out keys/root.key` replaced the seat's root key with a genesis, and exited 0. The file that it is meant to refresh lies beside that key.
The tester also saw `rekey`, `new-seat` and `stand-in` refuse their own half-made folder after a full disk.

**Cause.** `export` must replace a genesis, and so replaced any file. The other three took whatever they found for a finished folder.

**Fix.** `export` replaces only this network's genesis, or an empty file. The coalition's other commands already refused an existing file. The three remove what they have begun if they fail.

**Options.** Finishing a half-made folder would be wrong for one whose petition has only been moved away. A later `rekey` would hand out the same keys again.

**What the fix broke.** A model tester of it gave `stand-in` the path `typo/../witness`. That led nowhere at the check, so it counted as new, and the clean-up then erased a real server's folder. The folders on the way are now made before the check.

**Cost.** A damaged genesis must be deleted before it is exported again. After a kill, the three still ask for a new folder.

**Test.** `a_slip_in_a_name_destroys_no_key_and_a_command_that_failed_can_be_run_again`.
