# A relay with a full disk could not start again

**Found by** a model tester of the servers.

**How it showed.** Its disk stayed full into the next volume of its ledger. Restarted, it exited.

**Cause.** The failed volume left an empty draft, which the ledger took for a volume and tried to create.

**Fix.** Drafts are not volumes.

**Test.** `a_relay_whose_disk_has_been_full_since_its_last_volume_still_starts`.
