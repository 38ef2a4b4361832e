# A hold ended where a long thread did

**Found by** a model tester of known limits.

**How it showed.** The tip that opened a held thread's second part was erased by retention.

**Cause.** A new part took only `muted` from the first.

**Fix.** The store knows each source's threads. A hold is set and lifted on all the parts, a new part takes it, and parts are erased together. Holds that earlier releases left on one part spread at the next unlock.

**Test.** `a_hold_covers_every_part_of_a_long_thread`.
