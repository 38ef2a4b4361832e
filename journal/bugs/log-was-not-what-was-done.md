# The log had refused acts, and lacked real ones

**Found by** a model tester of the desk.

**How it showed.** It had a refused export and a backup that was never written. It lacked a first backup, the 52nd exported thread, and an export under a clock that was two years back.

**Cause.** An entry stayed in memory when its write failed. A backup was logged when it was packed, and dropped if it counted no thread. Names that an entry already had used up its room. Entries were dated, and then expired, by the machine's clock.

**Fix.** An entry is part of its act. A backup is logged when it is recorded, and a ZIP with too many pictures is refused before it is logged. Exports and lifted holds name every thread, or a hundred junk threads would hide the one that matters. An entry's day is provisional until the mailbox is heard, and is kept if it lies between the last two hearings.

**Cost.** A command that is killed between writing a backup and recording it left no entry, [until that was mended](killed-backup-was-not-logged.md). Such a backup gets no later key.

**Test.** The four in `tests/desk/log.rs`.
