# A desk that had been away too long said nothing

**Found by** a model tester of known limits.

**How it showed.** A stored tip expired during 40 locked days, with no warning.

**Cause.** The desk kept no record of when it last fetched.

**Fix.** It keeps that day, and warns for a month after a gap of over 15.

**Test.** `a_desk_that_was_locked_for_too_long_says_that_tips_may_have_expired`.
