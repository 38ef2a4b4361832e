# One damaged record kept a replica or a witness from starting

**Found by** a model reviewer of the storage specification, which gave no repair. Two new tests showed it.

**Cause.** Every journal and most snapshots treated damage as fatal, even where peers hold the same data. The only way on was an empty folder, which also threw away the sound records.

**Fix.** A replica's mail, receipts, papers and keys, and a witness's verdicts, proofs and keys, are salvaged. A journal passes over a bad record to the next whose checksum holds, and adds nothing to a damaged segment.
The log names the file, and a replica's status tells of damaged mail. The usual catch-up fetches what is missing. A relay's ledger is not salvaged, since it must not forget what it signed.

**Tests.** `a_replica_starts_though_any_one_file_is_damaged_and_fetches_what_that_held`, `a_witness_starts_though_its_verdicts_keys_and_proofs_are_damaged_and_asks_again` and `a_wrong_byte_costs_only_the_record_that_it_is_in`.
