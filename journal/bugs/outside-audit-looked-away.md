# The outside audit looked away

**Found by** a model reviewer of the tests.

**How it showed.** The audit's test in CI could not fail on a late delivery, a late expulsion, or a sound link or relay that was blamed. No verdict was too late, no rest was checked, any old fault excused a suspension, and any disk fault excused a missing receipt. One control skipped itself when no loop had met the dropper.

**Cause.** Each was left out so that a busy host could not fail the test, with nothing to say whether the host was busy. Later the audit also came to take either release's signature on a new receipt.

**Fix.** The audit measures waits for a core and for the disk, and the test lets a timed finding pass only if the host was starved meanwhile. Verdicts have a deadline, rests are checked, and each excuse needs a fault that could be the cause. The control uses the expulsion's own proof, which every run has.

**Test.** The doctored records of `tests/audit/test_audit.py`.

**Cost.** The audit's phones ask one more door in each turn of a chase. On a host that is always starved, the test still judges no time.
