# A replaced replica kept its keys if it could not read them

- **Found by** a model tester of the operator's tools. The draft came from reading.
- **How it showed.** With a bad sector in `dated-keys`, the file was still there three epochs later.
- **Cause.** Only a wrong checksum counted as damage, and nothing removed the draft that a crash in mid-save leaves.
- **Fix.** Any damage counts, and the draft goes too.
- **Test.** `a_replica_that_was_replaced_erases_keys_that_it_cannot_read_and_a_crashs_draft_of_them`.
