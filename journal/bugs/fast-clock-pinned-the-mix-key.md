# One start on a fast clock pinned a relay's mix key

**Found by** a model tester of the core. Every later draw listed the same key, even after the relay had lost it.

**Cause.** Its descriptor was dated far ahead, and a pool replaced a descriptor only with a later one.

**Fix.** Any new key replaces one that is dated after the next round. Refusing such a descriptor was rejected: an authority a round behind its witness would drop a sound one, and never be sent it again.

**Test.** `a_relay_that_loses_its_key_is_listed_with_the_new_one_though_a_fast_clock_dated_the_old`.
