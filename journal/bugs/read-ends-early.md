# `read` exited 0 while a reply waited

**Found by** two model testers, of the clients and with a recorder.

**How it showed.** 33 of 923 reads under faults. Also with no fault: on a slow path, and after a half-fetched reply had expired.

**Cause.** A look that had used up its two quick polls looked the same as one that had been told that nothing waits. A phone that called early made its tags for the wrong round. An expired parcel's pieces made the next parcel's first piece count as nothing.

**Fix.** A look is complete only when the mailbox answers `Nothing` and no pieces are held. Each piece gives the two polls back, `read` starts a broken look up to eight times more, and otherwise exits 1. Tags are made for the slot's round, and expired pieces are dropped. `read N` waits for that conversation alone.

**Test.** Those in `handset/online/reading.rs`.
