# A phone that had been off never listed a new newsroom

**Found by** a model tester of the clients. On a slow path `source newsrooms` exited 0 without it, and `send` said that there was no such newsroom, however often they were tried.

**Cause.** A phone was ready on its stored directory as soon as it had the time, though that survey had shown a newer epoch. The command then answered and exited, which ended the download.

**Fix.** After a start it is ready only once that fetch has ended. Its calls are as before.

**Test.** `a_phone_that_was_off_is_not_ready_on_its_stored_directory`.
