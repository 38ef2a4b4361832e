# A broken mailbox finds a phone that mostly sleeps

**Found by** the anonymity suite's model of an observer who has broken into the mailbox. It is open.

**Cause.** The mailbox links a tip's fragments, and each rules out every phone that was asleep in that slot.

**Not fixed.** Only [leaving packets ahead](../measuring-anonymity.md) with later slots' entries mends sleep. That is a new design, and it was not built.

**Test.** `a_short_tip_from_a_phone_that_mostly_sleeps_is_hidden_from_a_broken_mailbox` is expected to fail.
