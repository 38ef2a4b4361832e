# A restore that met a full disk spoilt its folder

**Found by** a model tester of upgrades and disks.

**How it showed.** Once there was room, `desk restore` refused the same folder as holding part of a desk.

**Cause.** The failed attempt left its files, and a restore rightly deletes none that it finds.

**Fix.** `restore` and `init` remove the files that they have just written if they fail. After a kill the folder is still refused, with that reason.

**Test.** `test_a_restore_that_a_full_disk_has_stopped_can_be_done_again`.
