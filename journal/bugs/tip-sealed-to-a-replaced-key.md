# A tip was sealed to a key that had been replaced

**Found by** a model tester of the clients.

**How it showed.** After a take-over, `send` said stored and no desk could open the tip. After a cut-off, the stolen backup could.

**Cause.** A phone was ready as soon as it had read its cache, and sealed at once. Nothing ever sealed a tip again.

**Fix.** Every phone compares its key ring with the servers' after a start, a sleep or a silence, and a tip waits for that. An unread tip is sealed afresh when its key is replaced. Its id now comes from the thread's key and a random stamp, so the desk shows it once if both sealings open.

**Test.** `nothing_leaves_under_a_key_that_was_replaced_while_the_phone_was_off`, `a_tip_that_only_a_lost_desk_could_open_reaches_its_successor` and `an_unread_tip_is_sealed_afresh_to_a_new_key_and_is_shown_once`.

**Cost.** A phone can't tell a routine change of key from the others, so each one sends its unread tips once more. A tip that is locked away under a replaced key waits for the next unlock. A tip whose text has been cleared can't be sealed again.

**Rejected.** Letting the second sealing name the first. A broken replica knows that name, and could have had the desk drop the true tip as a copy.
