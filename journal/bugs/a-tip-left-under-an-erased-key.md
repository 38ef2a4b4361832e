# A tip that outlasted two cards left under an erased key

- **Found by** the model that wrote the [rule against old cards](a-tip-was-sealed-by-old-knowledge.md).
- **How it showed.** A locked phone fetched a newer card while its tip could not leave, and slept for a month more. The tip then left under a key that the desk had erased, showed as Accepted, and went again at the next unlock.
- **Cause.** A start dated every envelope by the stored cards, since true dates on the disk would show a new tip ahead of older blanks.
- **Fix.** A tip can be sealed only on screen. So each envelope has a date on the disk, and all of them move up to the held cards on screen, and never in the background. That is the same on every phone. It also replaces the special case for a card that a full disk had refused.
- **What no fix can remove.** If the locked app was on screen with the newer card, the tip still leaves in vain. A phone with that old tip and one with a tip from that visit must both look like a reader's. A locked phone has only its disk to go by, so it treats the two alike, and it must send the second. Holding it back would deliver nothing sooner: either way it needs an unlock.
- **Two attempts at that,** each written and run. Both made the expected failure pass.
  - Each envelope keeps its true date. Then one copy of the disk can show a later card ahead of an earlier one, which no reader's does. `no_copy_of_a_sources_outbox_…` didn't look for that. It does now, and fails with this change.
  - A new envelope takes the date of the one behind it. The disks are then alike, but a new tip is dropped with the old blanks, and `a_tip_from_the_visit_between_those_sleeps_…` fails. That tip would have arrived with no unlock, while the old one needs an unlock either way.
- **Cost.** The outbox holds 70 envelopes, down from 72.
- **Tests.** `a_tip_is_held_back_though_its_phone_has_fetched_a_newer_card_between_two_long_sleeps`. The expected failure after it shows the limit.
