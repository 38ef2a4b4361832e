# An old passphrase erased the vault that had replaced it

- **Found by** a model tester of the clients.
- **How it showed.** A source made a new passphrase and sent a tip, and the process was killed within three minutes. The old passphrase then opened the old vault, after which the new one opened nothing.
- **Cause.** Until the vault is written whole, the new one is only a change in `recent`, under a key that the old passphrase doesn't give. The old vault could not know of it, and its next write erased it.
- **Fix.** The outbox's state has a random value that each vault notes, and that a new passphrase hashes. A vault that finds its value hashed has been replaced, and stays shut. Another hash follows the whole write, so that a copy which its owner puts back still opens.
- **Also weighed.** Writing the vault at once would be a write that no reader's phone makes. Waiting for its turn would keep the source waiting for up to three minutes. A plain flag would prove use.
- **Cost.** Nine bytes in each file. It can't protect if the outbox is lost too. A vault that was last opened by 0.5.0 needed [more](an-old-releases-passphrase-erased-the-new-vault.md).
- **Test.** `a_replaced_passphrase_opens_nothing_after_a_kill_unless_a_copy_of_its_vault_is_put_back`.
