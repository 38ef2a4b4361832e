# A tip that expired unread stayed stored at its sender's

**Found by** a model tester of mail.

**How it showed.** The desk was locked for 40 days, the tip was gone, and the phone said that the newsroom had it.

**Cause.** Nothing came after `Stored` but a receipt.

**Fix.** Once no desk can take the tip any more, it is `Expired`. A late receipt still makes it `Read`.

**Test.** `the_source_is_told_of_a_tip_that_expires_unopened_and_clearing_hides_that_at_no_time`.

**Cost.** The phone can't tell a tip that no desk fetched from one that nobody opened, or whose receipt expired too. Its words claim only that no receipt came.
