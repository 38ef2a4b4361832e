# A lock made a command that had acted look as if it hadn't

**Found by** a model tester of the clients.

**How it showed.** A colleague locked the desk while `desk reply` waited for the mailbox. The command said only that the desk was locked, was run again, and the source got the reply twice.

**Cause.** The steps after the action passed their errors up like those before it.

**Fix.** Nothing after the action fails the command. It reports what it saved, as it does when the mailbox is away.

**Test.** `a_command_that_has_acted_does_not_fail_for_a_lock_while_it_waits_for_the_mailbox`.
