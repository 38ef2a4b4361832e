# Replicas that feigned lost disks had tips sent again and again

**Found by** a model tester who read [the fix for lost disks](tips-lost-with-the-replicas-disks.md).

**How it showed.** Two replicas kept saying that they had just begun on empty disks. The desk made a card each time, up to 64, and each card sent every unread tip again.
A broken mailbox links those packets, and each rules out more phones.

**Cause.** The phone obeyed every card, and the desk's only limit was the size of its key ring.

**Fix.** The phone counts. Two cards start a tip over at once, and for any more it waits its usual 5 to 10 days, so that a real loss is still made good. That bounds a tip at nine sendings.
The count covers a first sending too, which a mailbox could otherwise keep restarting by leaving its last piece unconfirmed. It is kept in the vault, and in the postscript while that is locked.
The desk makes three such cards in five days at most, and a fourth when those are over. Its limit on keys is gone.

**A wrong guess.** We first meant to set the bound at the desk. But a desk takes its time from two replicas, so those can also make its monthly card fall due at will. Only the phone has a time that they can't move.

**What is left.** A program that is stopped while locked forgets that a sending has ended, and repeats it once. No server can cause that.

**Cost.** From the third change of key in a tip's life, a stored tip waits 5 to 10 days. [One that is still leaving](third-card-halted-a-tip.md) is finished under the key that it has. A phone that is locked at a change uses both of its two, if it is unlocked while the tip is unread.

**Tests.** `endless_new_cards_send_an_unread_tip_again_only_twice_however_its_phone_is_used` (18 packets for nine cards before, and 4 now), `nor_do_they_start_a_long_tip_over_more_often_or_keep_it_from_arriving`
and `disks_that_are_lost_again_and_again_get_three_cards_in_five_days_and_the_last_loss_has_its_own`.
