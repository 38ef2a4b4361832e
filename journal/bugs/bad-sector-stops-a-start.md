# A sector that the disk refused kept a replica or a witness from starting

**Found by** the model developer who taught journals to pass over wrong bytes, reading what that left.

**Cause.** Only a failed checksum counted as damage. A worn disk more often answers with an I/O error.

**Fix.** What can be fetched again is salvaged after either. A journal reads a refused stretch sector by sector, and takes the bad ones as zeros, so it loses only the records that touch them.
It never writes those zeros or cuts the file there, since the fault may pass. Stored documents, the pool, a draft and an authority's votes, which it recovers from its peers, go by the same rule. A relay's ledger still stops a start: nobody else has it.

**Tests.** `an_authority_whose_votes_lie_on_a_bad_sector_starts_and_votes_again`, `a_sector_that_the_disk_refuses_costs_only_the_records_that_touch_it`, `a_witness_starts_though_its_disk_can_read_none_of_its_files_and_asks_again`, and the replica's test of damaged files.
