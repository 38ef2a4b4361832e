# A capped relay that had been off for days still owed its old bandwidth

**Found by** a model tester of the servers.

**How it showed.** After ten days off it said that today's part was spent, and took no place.

**Cause.** One day's part was paid off at each change of day, however many had passed.

**Fix.** Each day that has passed pays off a part.

**Test.** `a_days_part_is_spent_once_across_restarts_and_comes_back_the_next_day`, with a last line for the days off.
