# Two short breaks in one wait rested an honest pair

- **Found by** the kept seed 9401277, when a change to the pings dealt it anew.
- **How it showed.** Relays were cut off for under half a round, every two and a half. An entry disputed its second hop for a second spell, and that pleaded nothing.
- **Cause.** A break explains two idle rounds of a wait. That credit ran out a round later, and the idle time stayed. So at a second break in the same wait, the relay seemed to have stood idle for too long to be the cause.
- **Fix.** Idle time that a break has explained is taken off the wait.
- **Wrong guess.** We thought that the entry had been cut off, and had disputed before its pongs showed it.
- **Test.** `a_relay_whose_line_breaks_twice_in_one_long_wait_pleads_that`, which fails without the fix. The seed has the same dispute as before, and the second hop now answers for it.
- **Cost.** A relay whose line breaks every three or four rounds may answer for a neighbour that has kept it waiting.
