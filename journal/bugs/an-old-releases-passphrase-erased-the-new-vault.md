# The passphrase of an earlier release's vault erased its successor

- **Found by** the model that [fixed this for new vaults](an-old-passphrase-erased-the-new-vault.md).
- **How it showed.** A new passphrase replaced a vault that 0.5.0 had last opened, and the program was killed within three minutes. The old passphrase opened the old vault, and erased the new one.
- **Cause.** The old vault shares no secret with the outbox, and a mark that needed no secret would prove use.
- **Fix.** The first start makes such a secret without the key. It xors a random number under 16 into the vault's nonce, and notes it in the outbox. Only the passphrase can tell which number it was, by trying each. A new passphrase changes the note, which is as random as before. Every upgraded phone does this, used or not.
- **Also weighed.** A whole tenure fits in the cipher's tag, but that halves the tag, and the tag's place differs between releases. Spoiling the old vault's nonce would need a write in place to the vault on every beat of every phone. Keeping a part of the key in the outbox would lose the vault with it.
- **What failed.** At first the number went into the ciphertext. A model tester of the fix showed that this missed a vault that 0.5.0 had written only to `recent`. The nonce keys those pages too.
- **Cost.** 0.5.0 calls a vault newer once 0.6.0 has started on it, and not only once it has been unlocked. A wrong passphrase decrypts 26 MB. A phone that is upgraded on a full disk is covered only once it has room.
- **Tests.** `a_replaced_passphrase_opens_no_vault_that_an_earlier_release_last_opened`, and the two after it.
