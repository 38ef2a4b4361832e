# Tests on real clocks waited for the builds' disk

**Found by** a run of CI beside other builds.

**How it showed.** A demo's mailbox "was not answering", and a founded coalition had an outage.

**Wrong guess.** Starved cores, which earlier failures of this kind were put down to. But these tests outrank everything beside them.

**Cause.** Nearly 4 GB that the builds had written was waiting for a disk that took 50 MB a second. Over 200 of the servers' threads were blocked on it.

**A wrong fix.** At first CI gave these tests a temporary folder in memory, and we wrote here that their timing was unchanged. A model that checked the change disagreed, rightly: every sync became instant, so a server that waits too long for its disk could no longer fail them. We undid it.

**Fix.** The tests use the disk, as they did in 0.5.0. CI waits until the builds that they need are on it, before it starts them.

**Cost.** That wait. The checks that build beside the tests still write to the same disk.
