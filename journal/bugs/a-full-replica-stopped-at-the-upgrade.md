# A replica on a full disk exited at its first start after the upgrade

- **Found by** a model tester of upgrades.
- **How it showed.** It stayed down after room was made.
- **Cause.** Its first start makes a journal. That error ended the process, though the same one later is retried.
- **Fix.** A lack of room at the start is reported and retried too.
- **Test.** `a_replica_with_no_room_for_its_first_files_starts_and_is_ready_once_it_has`.
