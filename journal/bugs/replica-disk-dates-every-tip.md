# A replica's disk dated every tip to about a minute

**Found by** a model tester of secrecy.

**Cause.** Every checkpoint appended an entry of state between the records, so counting them back was a clock.

**Fix.** The entry is gone. It held only the next record's number, and numbers mean nothing across a start, so each start gives them out afresh.
A checkpoint still syncs when it has nothing to write, or its length would show that a tip had come.

**What is left.** Mail that an earlier release stored stays as it was until it expires.

**Test.** `where_a_tip_lies_in_a_replicas_files_does_not_say_when_it_came`.
