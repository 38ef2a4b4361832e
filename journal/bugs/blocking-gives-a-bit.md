# Blocking a suspect and letting go showed whether it was writing

**Found by** a model that read the journal.

**How it showed.** A payload that couldn't leave took the very next slot. So whoever blocked a phone knew in which batch a mailbox should look.

**Cause.** That slot was owed to it, to spare tips some of an obstructor's delay.

**Fix.** It has to win a slot like any other, even if it opens a conversation.

**Test.** `a_fragment_that_was_left_behind_must_win_each_later_slot_and_never_backs_off`, which replaces a test that asked for the opposite.

**Cost.** One slot more, on average, for each in which a payload couldn't leave.
