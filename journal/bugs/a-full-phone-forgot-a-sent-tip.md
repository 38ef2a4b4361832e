# A phone on a full disk forgot a tip that it had sent

- **Found by** a model tester of the clients.
- **How it showed.** After 12 to 18 commands on a full disk, `send` exited 0 and the conversation was gone, keys and all. `delete` had no effect.
- **Cause.** The vault is replaced by a new file, for which there was no room. So the 64 pages of `recent` were never freed. `send` only warned.
- **Fix.** Every phone keeps a spare file of the vault's size. With no room, it writes the vault there, then in place, and then erases the spare. A torn vault is read from the spare. `send` exits 1 if the phone will forget the message.
- **Also weighed.** Borrowing the diary would need no new file, but its next entry could land on the only whole copy.
- **Cost.** 288 KiB of disk, and three writes for one while the disk is full. A phone that is upgraded on a full disk gets its spare once there is room.
- **Test.** `a_full_disk_takes_any_number_of_changes` and `no_run_of_power_cuts_on_a_full_disk_loses_what_was_confirmed`.
