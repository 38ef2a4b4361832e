# A retired relay was told that it was a member

**Found by** a model tester of the coalition's tools.

**How it showed.** `init` with a new invitation, in the same folder, exited 0 with "It is a member already". The relay stayed retired.

**Cause.** Any listed key counted as a redemption that had taken effect.

**Fix.** A key that has been retired or expelled is refused, with the advice to use a new folder.

**Test.** `a_retired_relay_with_a_new_invitation_is_told_that_it_needs_a_new_key`.
