# Old tips didn't reach a desk that took over

**Found by** a model developer, while making phones seal tips afresh.

**How it showed.** After a take-over, an unread tip was not sent again if it was over 15 days old or an earlier release had sealed it, though the phone had its text.

**Cause.** The phone forgot a tip's heading when its time for sending ended. And an earlier release's tip is known by its ciphertext, so a second sealing would have been a second tip.

**Fix.** The heading is kept until the tip expires, and a sealing for another desk may go until then. It keeps its era: with a new one it could outlive the desk's memory of the first.
A second sealing of an old tip names the first, and has an id that is made from that name and the thread's key. The desk works out both ids from either sealing, and shows one.
Naming the first had been rejected, since a replica knows the name and could have the true tip dropped. With the key in the id it can only drop its own.

**Also.** A fresh sealing waited for 6 KiB of room in the vault, which it seldom needs. It now waits for what it adds.

[Every such tip is sealed afresh](upgrade-then-new-root.md), whether or not the phone sees a take-over.

**Cost.** One byte in each tip. A tip that goes late has less than 15 days at the mailbox.

**Tests.** `a_tip_that_is_past_its_time_for_sending_still_goes_to_a_new_desk_and_keeps_its_era`, `a_tip_that_an_earlier_release_sealed_reaches_a_new_desk_and_its_receipt_counts`,
`both_sealings_of_an_earlier_releases_tip_make_one_in_either_order_and_after_a_restore` and `a_stranger_who_knows_a_tips_name_cannot_have_it_dropped_as_a_copy`.
