# A thief could keep a stolen reading key in use

- **Found by** a model reading the code.
- **How it showed.** In a test, the root key signed the present card again with a later date. The real desk then never replaced the key.
- **Cause.** It judged a key's age by the card at the mailbox.
- **Fix.** A card that lasts longer than its key's first one is not the desk's own, so it draws a new key at once.
- **Test.** `a_thief_who_signs_the_stolen_key_again_for_longer_…`.
- **Cost.** None.
