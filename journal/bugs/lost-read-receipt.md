# A read receipt that the replicas lost was never sent again

**Found by** a model tester of known limits.

**How it showed.** A tip that had been opened and answered stayed "stored" on its phone.

**Cause.** The desk posted lost replies again, and filled every other gap with an empty letter.

**Fix.** When a thread has a gap, the receipts for its latest 64 read tips go again, once. The register doesn't say which receipts a letter held, and a repeat is harmless.

**Test.** `a_source_is_told_that_a_tip_was_read_though_the_replicas_lose_the_receipt`.
