# A tip failed at once after a long sleep

**Found by** a model tester of the clients, twice.

**How it showed.** A tip written on waking, before the network was back, had expired when it came. A tip on its way also failed if the device woke with its date weeks ahead.

**Cause.** The first was dated by a clock that the phone no longer trusted. The second was aged by steady time, which the device's date measures across a sleep.

**Fix.** A tip's era is a guess until the network has borne it out, and is put right before anything leaves. Time since the last directory counts only while awake.

**Test.** `a_tip_written_with_no_card_and_a_wrong_date_is_sealed_once_the_phone_knows_both` and `a_sleep_of_any_length_by_the_devices_clock_fails_no_tip`.
