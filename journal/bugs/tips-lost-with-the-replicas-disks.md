# Tips that the replicas lost with their disks waited for days

**Found by** a drawn seed of the simulator.

**How it showed.** Both copies of a confirmed tip were lost while the desk was away. It arrived only when its phone sent it again unasked, after 5 to 10 days.

**Cause.** Only the phone still had the tip, and nothing told it.

**Fix.** A replica notes when it began on an empty disk, and tells its desk. A desk replaces a card that is older than two replicas' disks. Every phone fetches cards alike, and already sealed its unread tips
afresh for a new one. It now also sends again those that it can't seal: cleared ones, and all while it is locked. A crash can't skip the rule. It caused [one exposure](feigned-losses-resent-tips.md) and missed [two losses](lost-tips-that-never-went-again.md).

**Rejected.** Sending unread tips again sooner. Each sending helps a broken mailbox to find the source, and nearly all would be needless.

**What is left.** A replica that is [put back to a copy](put-back-replicas-lose-a-tip-for-days.md) can't tell that from an outage: `so_do_tips_that_they_lose_by_being_put_back_to_a_copy` is expected to fail.

**Cost.** One more change of key, and one more sending of unread tips, whenever two replicas are replaced within a card's month. Cleared and locked tips also go again at each routine change.

**Tests.** `tips_that_the_replicas_lose_with_their_disks_go_again_once_the_desk_is_back`, `a_desk_replaces_its_card_once_if_two_replicas_have_lost_their_disks_and_not_for_one_or_a_restart`
and `tips_are_shown_though_every_replica_that_held_them_loses_its_disk_while_the_desk_is_away`.
