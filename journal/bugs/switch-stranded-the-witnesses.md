# A switch of version stranded witnesses, and ended the documents

**Found by** a model tester who was trying to break the fix for waiting charters.

**How it showed.** Two seats of four had upgraded their authority and not their witness. `submit --leave-behind` said that the charter waited for them. The next draw brought it in, and no document followed.

**Cause.** An authority reported a charter if it spoke the version itself, though it can't report without its witness. `submit` had been given the same rule as the seats, but fed it both servers' versions where they fed it one.

**Fix.** A seat speaks what both of its servers do, for authorities and witnesses too.

**Test.** `a_switch_waits_for_a_quorum_of_witnesses_too_and_blocks_no_renewal`.
