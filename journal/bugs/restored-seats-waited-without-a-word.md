# Seats that were all put back to a backup stalled without a word, and could fork

**Found by** a model tester of the operator's tools. The relays offered themselves for a later epoch, so the seats saw none. A new volunteer then had them certify a lost epoch again.

**Cause.** Nothing told a seat that a later directory existed, and any waiting change forced a draw.

**Fix.** An authority that misses its relays asks their public ports for the newest directory. If that is later than its own, it agrees on nothing and says that it has lost documents.

The next document needs the last one's record, which only seats kept, so that alone left a stall. Ten relays now keep a copy of each document, and a witness that is behind them asks for it.

We considered going on without the lost records. That would undo their expulsions, leave a hole in every audit, and fork the chain if anybody held a later directory.

**Tests.** `seats_that_are_behind_the_relays_go_on` and `seats_that_are_behind_relays_without_copies_find_that_out_and_say_so`.

**Cost.** Ten more downloads of each document, and up to 1,024 files at a relay, of about 100 KB each in a network of 300.
