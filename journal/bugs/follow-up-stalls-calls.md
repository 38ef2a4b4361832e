# A follow-up stopped the phone's calls

**Found by** a model tester of the clients.

**How it showed.** After a newsroom raised its work, the phone fell silent for 8 to 30 s from the moment that Send was pressed.

**Cause.** The work was done again on the phone's own thread.

**Fix.** `reply` does it on the caller's thread, as `send` does. What only turns out to be needed later is done 2,048 hashes at a time.

**Tests.** `no_call_on_the_phones_thread_does_the_whole_of_a_newsrooms_work`, and on real processes `a_phone_keeps_to_its_slots_while_a_follow_up_does_the_newsrooms_work`.
