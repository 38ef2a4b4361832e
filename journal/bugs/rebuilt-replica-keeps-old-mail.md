# A replica that got a new disk kept old mail for up to twice its time

**Found by** a model tester of the desk over weeks.

**Cause.** It copied old and new mail into one segment, which was deleted only when its newest record had expired.

**Fix.** Each era has its own journal, deleted whole. The earlier releases' journal is read where it is, and shrinks as before.

**What we rejected.** Copying a mixed segment's live records forward. That mixes the present segment in turn, so the whole mailbox would be rewritten in every era.

**Test.** `a_replica_that_copies_old_and_new_mail_together_erases_each_on_time`.
