# Two polls in one period could be linked

**Found by** a model that read the documents.

**How it showed.** A mailbox could tell a source who looked twice in four minutes from cover.

**Cause.** A tag held for 64 rounds.

**Fix.** A tag also depends on the stretch of `slot_rounds` rounds that the packet is in. Stored ratchets are unchanged, so waiting replies are still found.

**Test.** `no_two_slots_of_a_phone_poll_with_one_tag`.

**Cost.** A replica builds its index of tags six times in a period, where it built it once.
