# A ticket replaced the second factor for good

**Found by** a model tester of the desk.

**How it showed.** With a passphrase and the day's ticket, a script set up a new second factor, whose recovery codes opened the pages.

**Cause.** A ticket gave the same login as a code.

**Fix.** A login records that it came by a ticket. Setting up, removing or waiving a factor refuses that. So does adding a colleague, since a new administrator could do all three.

**Cost.** A script that adds staff needs a code for each.

**Test.** `test_a_ticket_makes_no_way_in_that_outlasts_it`.
