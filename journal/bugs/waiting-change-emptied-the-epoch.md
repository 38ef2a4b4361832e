# A waiting change let seats that heard no relay replace the cascades with none

**Found by** a model tester of the core. A volunteer joined, the witnesses lost the relays across the draw, and two working cascades gave way to an empty epoch.

**Cause.** At a draw, any waiting change stood in for a cascade's worth of live relays.

**Fix.** It does so only after an epoch that has no cascades. Otherwise a waiting relay counts for its own operator, and other changes for nothing.

**Test.** `seats_that_hear_no_relay_leave_the_cascades_running_whatever_change_waits`.

**Cost.** While fewer than five operators are live or joining, a newsroom's or a seat's change waits too.
