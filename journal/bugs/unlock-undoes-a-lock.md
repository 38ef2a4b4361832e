# An unlock that began earlier undid a lock

**Found by** a model tester of the clients.

**How it showed.** In an app, `lock` returned while `unlock` was still making its key, and the vault then opened for good. `create` undid a wipe likewise.

**Cause.** The key was applied whatever had happened in those seconds.

**Fix.** The phone counts its locks and wipes, and drops a key that one has overtaken.

**Test.** `a_lock_or_a_wipe_is_not_undone_by_a_passphrase_that_was_given_before_it`.
