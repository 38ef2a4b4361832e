# A desk that was used only by commands kept its newsroom's old name

**Found by** a model tester of the clients.

**How it showed.** After a renaming, `desk status` gave the old name until `serve` had run.

**Cause.** A command [read the directory](desk-commands-never-follow-a-move.md) only if the mailbox was silent.

**Fix.** `status` asks the witnesses first.

**Cost.** It takes up to 3 s longer while a witness is silent, and then goes by what it knew.

**Test.** `a_desk_that_is_never_served_learns_its_newsrooms_new_name`.
