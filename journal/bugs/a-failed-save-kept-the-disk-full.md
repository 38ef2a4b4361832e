# A save that didn't fit kept the disk full

- **Found by** a model tester of the mailbox.
- **How it showed.** Replicas with 24 MB free were offered a table of 34 MB. Its half-written draft took all the room, and no tip was stored.
- **Cause.** Both ways of replacing a whole file left the draft after a failed write. The disk in memory hid that, since it refused a write whole.
- **Fix.** There is one way, and it removes its draft after any failure. The disk in memory has a capacity, and keeps the part of a write that fits.
- **Cost.** None.
- **Test.** `a_file_that_does_not_fit_leaves_its_room_to_others`.
