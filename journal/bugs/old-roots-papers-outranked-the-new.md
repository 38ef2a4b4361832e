# A new root's replicas took no tips on the old ones' disks

**Found by** a model tester of the operators' tools.

**How it showed.** The new replicas were installed over the old, with `data` left in place. They said *ready*, and no source could write.

**Cause.** A replica kept the card of the higher serial, whoever had signed it, and counted the old root's dated keys as held. [Key rings](stolen-root-key-stayed-listed.md) had been mended for this.

**Fix.** It refuses a folder whose card another root signed, and says to erase it.

**What we got wrong.** We first dropped only the old root's papers and keys. A second tester showed that its replies, which may be a thief's, then still reached sources. Erasing the mail unasked would have put tips at risk.

**Test.** `a_new_roots_replica_refuses_the_disk_of_an_old_one_and_takes_tips_once_it_is_erased`.
