# A petition that was handed in late undid later changes

**Found by** a model tester of the operator's tools.

**How it showed.** A petition to rename was endorsed, and submitted only after a robbed replica or a stolen root had been given a new key. It took effect, and listed the stolen key again.

**Cause.** An admission names no listing that it follows. Only one that had itself been applied was refused.

**Fix.** `Ledger::past_of` finds a newsroom's earlier listings by halving the archive. `submit` and the witnesses refuse a petition if it brings back a replaced key or, with no new key, an earlier address or name. `coalition newsroom` goes by the same rule, so a return that is meant gets a new key. A closed newsroom's unchanged petition is no longer said to have taken effect.

**Options.** Naming the last listing in the admission, or listing ended keys in the record, would let the builder refuse it. Either changes what 0.5.0 signs or computes.

**Cost.** About 14 documents are read for each earlier change of that newsroom, after a year.

**Test.** `a_petition_that_is_handed_in_late_brings_back_no_replaced_key_or_address`, `a_witness_refuses_an_old_petition_by_a_root_key_that_has_been_replaced`.
