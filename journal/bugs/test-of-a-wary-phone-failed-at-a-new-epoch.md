# A test of the Python client failed now and then

- **Found by** CI on a busy machine, once.
- **How it showed.** A phone whose every door broke its call was not wary afterwards.
- **Cause.** By reading: the test lets a door's time and directories through before it breaks the call. A phone that has heard those has not met silence, and is rightly not wary. Doors send them only now and then.
- **Fix.** The test notes whether any came, and demands that the phone is wary exactly when none did.
- **Test.** `test_a_phone_that_every_door_fails_gives_up_its_slot_within_three_calls`.
