# One relay could fill a mailbox's waiting slices

**Found by** a model reviewer, reading the code. A unit test then showed it.

**Cause.** Each sender could have 64 slices waiting, but their 256 MiB were first come, first served. Eight large slices shut out every other exit, most easily for an epoch that the mailbox had not heard of, or while it was catching up.

**Fix.** Past the bound, the sender with the most bytes loses its newest slice. It costs nothing below the bound.

**Test.** `a_sender_that_fills_the_room_loses_its_own_slices_to_anyone_else_s`.
