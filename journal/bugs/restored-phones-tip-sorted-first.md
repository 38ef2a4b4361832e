# A restored phone's tip was shown before older ones

**Found by** two model testers, of the clients and with other projects' bug reports.

**How it showed.** The desk showed 1, 4, 2, 3, so a withdrawn consent was the last word. A phone put back from a copy did the same.

**Cause.** The desk sorts unread tips by their phone's counter, and both phones' counters had gone back.

**Fix.** A restored phone counts in a random run of its own, and the desk sorts only within a run. A number that has come before is not sorted by.

**Test.** `a_late_tip_goes_ahead_only_of_those_that_its_own_phone_wrote_after_it`.

**Rejected.** Dating each tip finely. It would order two phones' tips exactly, and tell whoever seizes a desk when they were written. Two phones' tips stand in the order in which they come.
