# Two kinds of lost tip never went again

**Found by** a model tester who read [the fix for lost disks](tips-lost-with-the-replicas-disks.md).

**How it showed.** Replicas lost a confirmed tip with their disks. It never arrived if its source stayed away until it was 15 to 20 days old. If the desk had come from a backup, it waited until someone rotated or replied.

**Cause.** A phone let go of a tip at its `send_by`, though a desk takes it for 15 days more. And the only way to ask for tips was a new key, which a backup on trial must not draw.

**Fix.** A phone keeps a stored tip until it expires, and a new card sends it at any age. So does its first turn, however late the source is back, which also makes good a loss that no desk can see.
A desk on trial signs the same key under the next serial, and phones heed the serial. It notes that card in its ledger, so that it asks once.

**Rejected.** Marking which cards are for lost disks: a phone that slept through one would need a count in every card, and broken replicas can have that raised anyway.
Ending the trial: a backup that is tried just after such a loss would displace the real desk.

**Cost.** A routine change of key now also sends an unread tip that is over 15 days old, within [the phone's bound](feigned-losses-resent-tips.md). Its sealed copy takes room in the vault for 15 more days.
`such_a_tip_does_not_go_again_for_a_plain_change_of_key` asserted the loss's cause, and is now `such_a_tip_goes_again_once_for_a_new_card_and_not_unasked`.

**Tests.** `they_go_again_though_their_source_is_away_until_their_time_for_sending_is_over`, `a_tip_that_has_gone_only_once_goes_again_with_no_new_card_however_late_its_source_is_back`,
`a_backup_on_trial_has_lost_tips_sent_again_once_by_a_card_that_keeps_the_real_desks_key` and `so_do_they_for_a_backup_that_is_only_on_trial`.
