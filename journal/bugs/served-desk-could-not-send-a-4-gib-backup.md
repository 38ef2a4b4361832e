# A served desk could not hand over a backup of 4 GiB

**Found by** a model tester, by reading.

**How it showed.** Only in a test: encoding the answer panicked. No desk of that size was built.

**Cause.** An encoded length has 32 bits, and a desk may hold 4 GiB.

**Fix.** The output follows the encoded answer, with a 64-bit length.

**Cost.** None.

**Test.** `a_backup_of_over_4_gib_can_be_sent`.
