# A suspended phone wrote its wiped vault back

**Found by** a model tester of the clients.

**How it showed.** `serve` was suspended, the phone was wiped, and the job was then ended. In 9 of 30 tries the vault was on disk again.

**Cause.** Only `poll` looked for a wipe's request, and the signal's last save ran before it.

**Fix.** Every save looks before it writes and again afterwards, since the process may have been frozen in between.

**Test.** `a_phone_that_was_frozen_through_a_wipe_does_not_write_its_vault_back`.
