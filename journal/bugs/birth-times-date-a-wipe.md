# Two files' births dated a wipe

**Found by** a model tester of the clients.

**How it showed.** After a wipe, `recent` and `cohorts` were younger than `genesis`, to the second.

**Cause.** The wipe removed them, and a phone otherwise makes them once.

**Fix.** They are filled with noise in place, and the next start writes new cohorts into the same file.

**Test.** `test_no_file_is_born_at_a_wipe_that_is_otherwise_made_once`.

**Left.** Where they can't be written over, or the phone is frozen, they are still removed: erasing comes first.
