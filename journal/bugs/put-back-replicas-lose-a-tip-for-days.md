# A tip waits for days if every replica is put back to a copy

**Found by** a model tester who read [the fix for lost disks](tips-lost-with-the-replicas-disks.md). It is open. [Damage](damaged-tips-waited-for-days.md) is fixed.

**How it shows.** A confirmed tip that the desk has not fetched arrives only when its phone sends it again unasked, after 5 to 10 days.

**Cause.** A replica on an old copy can't tell that from an outage, and nor can its desk. Only a server outside the newsroom can.

**What we built.** Each write carries its round, and a checkpoint writes one more to keep that. A replica's ping gives the round of its last synced write, and each witness's pong the latest that it had heard before.
If enough witnesses to include an honest one name a write that the disk lacks, the replica reports a loss as it does for an empty disk. Hostile replicas gain nothing, so [the bound on sendings](feigned-losses-resent-tips.md) stands.

**What we measured.** With about 60 lines the test below passed, and so did the tests of the mailbox, the inbox, the desk and the source, among them the one in which restarts must bring no new card. It was not run in the simulator or on real processes.

**Why it is left out.** It changes `Ping` and `Pong`, which every server sends in every round, so it redraws every simulated run. There was no time left to check those, or for a tester to try it.
It would also miss a loss if most witnesses had restarted since, or if the copy was made after the last ping.

**Rejected.** A new card whenever two replicas were down together. Each upgrade would then send every unread tip again, and use up one of its two early sendings.

**Test.** `so_do_tips_that_they_lose_by_being_put_back_to_a_copy` is expected to fail.
