# `source clear` and `source restore` claimed what they had not done

**Found by** a model tester of the clients.

**How it showed.** With only a leaving message, `clear` said that the old messages were erased, and its text stayed in the vault. `restore` of a conversation that the phone had, and had cleared, exited 0 with no reply and no word.

**Cause.** [The page was mended](the-pages-said-false-things.md) for both, and the commands were not.

**Fix.** `clear` counts the texts before and after, says both numbers, and exits 1 if it kept them all. `restore` reads as before, and then exits 1 if replies had been cleared. So one that timed out can still be run again.

**Test.** `clear_and_restore_say_what_they_have_left_undone`.
