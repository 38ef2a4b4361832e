# A tip that outlasted two cards left under an erased key

- **Found by** the model that wrote the [rule against old cards](a-tip-was-sealed-by-old-knowledge.md).
- **How it showed.** A locked phone fetched a newer card while its tip could not leave, and slept for a month more. The tip then left under a key that the desk had erased, showed as Accepted, and went again at the next unlock.
- **Cause.** A start dated every envelope by the stored cards, since true dates on the disk would show a new tip ahead of older blanks.
- **Fix.** A tip can be sealed only on screen. So each envelope has a date on the disk, and all of them move up to the held cards on screen, and never in the background. That is the same on every phone. It also replaces the special case for a card that a full disk had refused.
- **What no fix can remove.** If the locked app was on screen with the newer card, the tip still leaves in vain. A phone with that old tip and one with a tip from that visit must both look like a reader's. A locked phone has only its disk to go by, so it treats the two alike, and it must send the second. Holding it back would deliver nothing sooner: either way it needs an unlock.
- **Cost.** The outbox holds 70 envelopes, down from 72.
- **Tests.** `a_tip_is_held_back_though_its_phone_has_fetched_a_newer_card_between_two_long_sleeps`. The expected failure after it shows the limit.
