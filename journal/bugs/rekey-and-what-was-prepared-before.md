# A `rekey` and what had been prepared before it went unchecked

**Found by** a model tester of the operator's tools.

**How it showed.** A charter that was signed before a seat's `rekey` took effect after it, with a share sealed to the replaced key. And a plain `rekey` moved a seat to the addresses of a move that had been called off. Nothing said so.

**Cause.** Both are made offline, and `submit` compared neither with the newest directory.

**Fix.** `submit` refuses such a charter without `--old-keys`, and a move that skips a number of keys without `--move`. `rekey`, `show` and `submit` name the addresses.

**Options.** If witnesses or the builder refused the charter, one seat could block every renewal by changing its keys again and again.

**Test.** `what_was_prepared_before_a_change_of_keys_takes_no_effect_unasked`.
