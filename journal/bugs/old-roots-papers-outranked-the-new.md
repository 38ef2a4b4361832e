# A new root's replicas took no tips on the old ones' disks

**Found by** a model tester of the operators' tools.

**How it showed.** The new replicas were installed over the old, with `data` left in place. They said *ready*, and no source could write.

**Cause.** A replica kept the card of the higher serial, whoever had signed it, and counted the old root's dated keys as held. [Key rings](stolen-root-key-stayed-listed.md) had been mended for this.

**Fix.** At a start it drops the card, the spares and the dated keys that the listed root didn't sign.

**Test.** `a_new_roots_replica_takes_tips_on_the_disk_of_an_old_one`.
