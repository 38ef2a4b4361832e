# A replica that had been replaced kept 60 days of keys that were still in use

**Found by** a model tester of secrecy.

**Cause.** Only a listed replica erased anything.

**Fix.** A server that a directory newer than its keys doesn't list erases them at once, and its mail as it expires. An older directory decides nothing, since the server may be catching up.

**Test.** `a_replica_that_was_replaced_erases_its_keys_at_once_and_its_mail_on_time`.
