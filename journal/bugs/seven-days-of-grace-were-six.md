# The seven days of grace could be six

**Found by** a model tester of the desk.

**How it showed.** A thread that was deleted at 23:00 UTC was erased 6 days and 2 hours later.

**Cause.** The desk stores only days, and counted the day of the act as a whole one.

**Fix.** A grace lasts to the end of its seventh day. The stored day now means that last day, so a grace that an earlier release began is whole too.

**Cost.** A deleted thread stays for up to eight days.

**Test.** `what_is_deleted_or_loses_its_hold_late_in_the_day_gets_seven_whole_days`. Four older tests expected the erasure a day sooner, and now check both sides of the later day.
