# A relay that waited long for the time stopped hearing it

**Found by** a model tester of the directory. After an outage of over a day, the first relays back waited half an hour for the rest, and then ignored the witnesses for good.

**Cause.** Each sender's allowance was renewed only once the clock was settled, so the pong that would have settled it was dropped.

**Fix.** It is renewed every round, with or without the time. The other roles' allowances already were.

**Test.** `a_relay_that_has_long_waited_for_the_time_still_hears_it`.
