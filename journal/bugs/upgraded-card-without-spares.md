# An upgraded desk's first card didn't wait for its spares

**Found by** a model tester of known limits.

**How it showed.** With the spares on one disk that was then lost, the backup opened no later tip.

**Cause.** "No card yet" was taken to mean that every backup has the key.

**Fix.** Only the key that the desk was made with goes without waiting.

**Test.** `an_upgraded_desk_publishes_no_card_until_two_replicas_have_its_spares`.
