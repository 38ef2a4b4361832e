# Seats that were all put back to a backup stalled without a word, and could fork

**Found by** a model tester of the operator's tools. The relays offered themselves for a later epoch, so the seats saw none. A new volunteer then had them certify a lost epoch again.

**Cause.** Nothing told a seat that a later directory existed, and any waiting change forced a draw.

**Fix.** An authority that misses its relays asks their public ports for the newest directory. If that is later than its own, it agrees on nothing and says that it has lost documents.

**Test.** `seats_that_are_behind_the_relays_find_that_out_and_say_so`.

**Still open.** The next document needs the last one's record, which only seats and auditors keep. `seats_that_are_behind_the_relays_go_on` is expected to fail.
