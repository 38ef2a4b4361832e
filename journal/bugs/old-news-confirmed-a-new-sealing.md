# Old news confirmed a new sealing

**Found by** a model tester of the clients.

**How it showed.** A tip was stored while the vault was locked, and another desk took over. The source unlocked, and stopped the program before its first slot. From then on the tip said *stored*, and the new desk never got it.

**Cause.** The unlock sealed the tip afresh, and that change reached the disk. The vault's postscript, which said *stored* of the old sealing, was still there, and the next unlock entered it again. That was harmless while states only rose.

**Fix.** The vault counts its unlocks, and a postscript is entered only at the count that it was written under.

**Test.** `news_from_before_an_unlock_does_not_confirm_a_sealing_that_was_made_after_it`.
