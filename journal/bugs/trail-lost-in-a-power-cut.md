# A power cut just after a relay's answers loses its trail

- **Found by** a model tester who read what the journal admits.
- **How it showed.** A relay that lost power within a quarter of a round of sending a batch's answers had no lists for it. If its neighbours hid theirs, it could only sign a refusal.
- **Cause.** The trail was written late on purpose, so that its sync held up no answer.
- **Fix.** It is synced before the return leaves. A cut between the return's sync and the trail's now means that neither left, which is any restart with a batch in hand.
- **Test.** `a_relay_that_loses_power_just_after_its_return_still_has_its_own_trail`, which was an expected failure.
- **Cost.** At each hop the answers wait for one more file, of about 400 bytes a packet, and its syncs. No more is written than before.
