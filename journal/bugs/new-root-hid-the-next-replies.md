# A new root key's first letters were hidden

**Found by** a model tester who reviewed the replacing of root keys.

**How it showed.** A source in a live conversation got none of the new desk's first letters until the era ended.

**Cause.** The new replicas are empty, so the desk numbered from 0, and the phone went on from its old place.

**Fix.** A phone remembers whose letters it has been reading, and starts again when the root key changes.

**Test.** `a_phone_reads_a_new_roots_letters_from_the_first_niche_though_it_was_stored_meanwhile`, and for the Python client `test_another_root_keys_letters_are_read_from_the_first_niche`.
