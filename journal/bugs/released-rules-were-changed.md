# The upgrade from 0.3.0 failed honest archives, and could fork the directory

**Found by** model testers of the core and of the operator's tools, and by reading the builder's changes. The audit failed any archive of 0.3.0 with a lapse in it.
One with a dispute didn't decode. Upgraded authorities took that for damage, stepped back, and certified a second document for an epoch.

**Cause.** Repairs, rests and the layout of `Settled` had changed under rules 3, which were released by then. No archive of those rules was among the vectors, so no test failed.

**Fix.** This release has rules 4. `released/third.rs` has the old steps and layout, and `vectors/archives/3` was made by the released builder: 37 documents with
repairs, cuts, a lapse, pairs that rest, setbacks past the allowance and a change of seat.
Apart from that, an authority whose disk shows a later epoch than it can read now waits for the documents, and never agrees on them afresh.

**Tests.** `a_network_of_the_third_release_passes_the_audit_and_goes_on_under_the_current_rules` and `seats_that_can_not_read_their_documents_wait_for_a_copy_and_make_no_other`.

**Cost.** If every copy of a document is lost, the network makes no more.
