# A backup that was only tried withdrew the real desk's replies

**Found by** a model tester of the desk.

**How it showed.** A backup had a thread in Deleted, which the real desk had since brought back and answered. A week later, `status` in the scratch folder erased it there, and the source never got the reply. The real desk went on saying that it waited. After a restore, a withdrawn reply stayed queued for ever, and `reply` called each new one queued too.

**Cause.** Only keys and queued replies heeded the trial. The inbox drops an erased reply without a word to its owner, and the command reported on any queued reply in the thread.

**Fix.** A desk on trial stores its erasures, and tells them when it is put to use. Its retention then withdraws only the letters that it held itself. Once a round, every desk marks as withdrawn the replies that another copy has erased. The command reports on its own reply. When a trial ends, a queued reply that is older than any mark of erasure expires unsent: that suspicion from reading was right too.

**Left as it is.** A desk on trial still notes which tips it has fetched, and tells a source that a tip was opened. Both are true, and a really restored desk needs the first to show each tip as new only once.

**Cost.** After a real restore, an erasure withdraws nothing until someone replies or rotates. The page and the command say so, and the command exits 1 if a reply may wait. At first they did so only for replies in the desk's own store, and a tester of the fix showed the lost desk's reply arriving after exit 0.

**Test.** Those in `tests/desk/trial.rs`.
