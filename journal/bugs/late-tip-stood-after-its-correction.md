# An overtaken tip stood after its correction

**Found by** a model tester of the clients.

**How it showed.** A correction overtook a long tip, and was opened. The tip then stayed the source's last word.

**Cause.** The desk moved a late tip ahead only of unread ones.

**Fix.** It goes ahead of read ones, and of the replies to them. A phone that was put back reuses low numbers, so it never passes a tip that came before its own era.
It may now be a thread's first message, so an erasure spares any unread tip of a thread that has several.

**Test.** `a_late_tip_stands_before_its_correction_though_that_has_been_read_and_answered`.
