# The source's lock screen showed that the vault was in use

**How it showed.** After 200,000 bytes were pasted and Lock was pressed, the lock screen said that the vault had no room
for the latest text.

**Cause.** One slot held the notice for whichever screen came next. So any word that a lock overtook was shown to anyone:
that a text was sealed, not sent or too long, or that a draft was kept.

**Fix.** The lock screen has a slot of its own, which only signing in and wiping fill. Other notices wait for the next
unlock, and a wipe or a new passphrase drops them.

**The cost.** A source is no longer told on the lock screen that this very text needs an unlock to be saved. Every lock
screen now gives that advice, used or not.

**Test.** `test_nothing_that_was_done_in_the_vault_shows_on_the_lock_screen` compares the screen with an unused phone's.
