# Tests on real clocks waited for the builds' disk

**Found by** a run of CI beside other builds.

**How it showed.** A demo's mailbox "was not answering", and a founded coalition had an outage.

**Wrong guess.** Starved cores, which earlier failures of this kind were put down to. But these tests outrank everything beside them.

**Cause.** Nearly 4 GB that the builds had written was waiting for a disk that took 50 MB a second. Over 200 of the servers' threads were blocked on it.

**Fix.** CI gives these tests a temporary folder in memory. Both passed there, on the same commit and at a load of 260. Their limits and timing are unchanged.

**Cost.** In CI their syncs no longer reach a disk. No test there cuts the power, and `tests/run` alone still uses the usual folder.
