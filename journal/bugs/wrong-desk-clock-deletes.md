# A wrong clock and a shorter limit deleted new threads

**Found by** a model tester of the newsroom.

**How it showed.** With the date a year ahead and the mailbox away, `set --retention-days 60` deleted that day's thread. A reply kept the wrong date.

**Cause.** Both used the wall clock until the mailbox answered.

**Fix.** Only the day that retention goes by can delete. A reply takes the network's day when it is stored.

**Test.** `a_clock_that_is_a_year_ahead_while_the_mailbox_is_away_deletes_and_misdates_nothing`.
