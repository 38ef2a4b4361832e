# `endorse` said "enough signatures" when one was a replaced key's

**Found by** a model tester of the operator's tools. `submit` then refused the petition, with the right count.

**Cause.** `endorse` and `show` work offline, from the genesis, and can't know which keys hold seats now.

**Fix.** Only the words, which now claim no more than is known. There is no test of them.
