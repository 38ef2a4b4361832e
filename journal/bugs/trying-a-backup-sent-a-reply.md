# Trying a backup sent a reply that had been erased

**Found by** a model tester of the operators' tools.

**How it showed.** A backup held a queued reply, whose thread was then erased unsent. Someone tried the backup in a scratch folder, and the source got the reply.

**Cause.** Only the keys heeded that a restored desk may be on trial.

**Fix.** Its queued replies wait for the same acts that end the trial, and its warning says so.

**Cost.** After a real restore they wait too, until someone replies or rotates.

**Test.** `a_reply_that_was_queued_in_a_backup_waits_until_that_is_put_to_use_and_is_never_shown_twice`.
