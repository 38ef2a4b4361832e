# One relay kept a starting phone silent for five minutes

**Found by** a model tester under stress.

**How it showed.** It answered `Time` slowly and without end.

**Cause.** A survey waits for all its relays, and each call earned time by its bytes as a download does.

**Fix.** An answer earns time only for as many bytes as a true one can have: none for the time, and 6 KiB a mailbox for keys.

**Test.** `a_relay_that_trickles_its_answer_does_not_hold_a_survey`.
