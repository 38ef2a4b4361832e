# An empty answer cost a copy of the whole key ring

**Found by** a model reviewer of the budgets that callers share, by reading.

**Cause.** `KeysSince` copied every key and then threw away the old ones. Answers are rationed by their bytes, so asking for nothing took a relay's or a witness's time for free.

**Fix.** The ring is also kept in order of arrival, and an answer copies only what it sends. That costs one more copy of the ring in memory.

**Test.** `an_answer_with_no_keys_is_cheaper_than_a_copy_of_the_ring`.
