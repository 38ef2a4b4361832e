# A tip that was sealed for a new desk, and not sent, stayed stored

**Found by** a model tester who reviewed the phone's fixes. Two of those caused it together.

**How it showed.** After a take-over a source sent a follow-up and left. The stranded tips had been sealed afresh but waited behind it, and later showed as stored though no desk could open them.

**Cause.** A tip kept its state when it was sealed afresh, and a stored tip's fragments now go last.

**Fix.** A tip that is sealed for another desk is queued again, so it goes first, shows as leaving and fails if it never leaves. `reply` also waits for the conversation's earlier messages.

**Test.** `a_tip_that_is_sealed_for_a_new_desk_is_not_called_stored_until_that_sealing_is`.
