# Clearing erased the only copy of an expired tip

**Found by** a model tester of the clients.

**How it showed.** The page said to send an expired tip again. Clearing old messages erased it, with the only sign that it hadn't arrived.

**Cause.** Clearing spared failed messages, and the new state was not added there. A tip that expired after it was cleared was hidden too.

**Fix.** Both states count as miscarried, in one place. Such a message is spared, and listed even if it was cleared before.

**Test.** `the_source_is_told_of_a_tip_that_expires_unopened_and_clearing_hides_that_at_no_time`.
