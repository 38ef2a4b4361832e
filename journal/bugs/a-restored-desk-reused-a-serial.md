# A restored desk signed another key under a lost card's serial

- **Found by** a model reading [the fix for lost cards](relays-kept-a-lost-card.md).
- **How it showed.** In a test, every server lost the newest card, and the restored desk signed its own next one. A tip that was sealed to the lost card stayed `stored`, and would have gone again only after a week.
- **Cause.** The higher signature wins a tie. If that is the new card's, no desk hears of the lost one, and phones compared serials alone.
- **Fix.** A phone also keeps four bytes of a hash of the key. Another key under the same serial counts as a change of desks.
- **Test.** `a_tip_goes_again_if_a_restored_desk_signs_another_key_…`.
- **Cost.** Four bytes of the vault for each conversation and unread tip. A tip that 0.5.0 sealed still waits the week.
- **Not chosen.** Having a restored desk skip serials. No skip is sure to miss, and an old backup could then outrank the real desk without taking over.
