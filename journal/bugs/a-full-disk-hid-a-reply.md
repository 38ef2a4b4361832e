# On a full disk, `source read` showed nothing

**Found by** the first test of the phone's commands on a full and on a read-only disk.

**How it showed.** `read` fetched a reply, and then printed only the disk's error. `delete` printed the same, though the conversation was gone.

**Cause.** Both ended at a failed write of the whole vault. That needs free space, and the log of recent changes doesn't.

**Fix.** `read` prints first. `delete` and `clear` say what is gone, and what is still on the disk. All three still exit 1.

**Test.** `tests/commands/test_source_disks.py`.
