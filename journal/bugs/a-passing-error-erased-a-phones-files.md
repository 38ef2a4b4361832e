# A passing error erased a phone's files

- **Found by** a model tester of the clients.
- **How it showed.** One EMFILE at a start erased the outbox, the directory or the complaints. A bad sector in `recent` shut a sound vault. On a read-only disk, so did a damaged directory, with advice to move the folder aside.
- **Cause.** Each reader had its own rule. Some took any error for damage, and others took damage for a reason to stop, or had to remove the file to go on.
- **Fix.** One rule: a wrong checksum or a bad sector counts as missing, and any other error fails the start and changes nothing. `recent` and the outbox are read by the page, with a second try. A page of `recent` that still fails is left alone, and tried again at the unlock.
- **Cost.** After a kill, changes on a sector that fails even then were lost, as if it were noise, until [each page had a twin](a-bad-sector-lost-confirmed-changes.md).
- **Test.** `a_passing_error_in_reading_a_file_leaves_it_as_it_was`, `a_vault_opens_on_a_read_only_disk_whichever_other_file_is_damaged` and `a_bad_sector_in_recent_costs_no_change_that_lies_elsewhere`.
