# Stolen threads outlast a new root key

**Found by** a model tester who read the replacing of root keys. It is open.

**How it shows.** Whoever stole a desk's threads has each conversation's key, and can fetch the new desk's replies in those, or write as their sources.

**Cause.** A conversation's key follows from its restore phrase alone.

**A fix that would work.** Derive the key from the phrase and the root, once the root is not the newsroom's first. The thief lacks the phrase, and the new desk opens new threads anyway.
But a phone that is restored from a phrase must know which key to use, and no directory says whether a root is the first. That takes a new field in every directory, which we judged too large for a last change.

**What we built.** The same with no new field, taking the first root from the genesis. In simulated time the key changed, no reply was lost or repeated, and a phrase from before still worked.
On real processes the key stayed. A ceremony puts no newsroom in the genesis, so this helps only test networks, and it was left out.

**Not tried.** Deriving every new conversation's key from its root, with a mark in the phrase and the vault to tell it from an earlier release's. That needs no field in the directory.

**Rejected.** Changing the key only on phones that see the root change. A phrase that was written down earlier would then miss every later reply.

**Test.** `a_key_from_the_old_roots_desk_is_of_no_use_under_the_new_root` is expected to fail.
