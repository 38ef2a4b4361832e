# A question, the lock screen and a small window hid what mattered

**Found by** a model reviewer of the desk's pages. With "Erase at once" ticked, the question still promised an undo and
that a queued reply would go. A lock said nothing of a reply that it left unsent. At 960 by 475 with banners, the
messages got 51 pixels.

**Causes.** The question's words were chosen before the tick. A lock gave up on the mailbox in silence. The messages
took whatever height was left.

**Fix.** The question has both texts, and the style sheet shows the one that suits the tick. The lock screen says that a
reply is queued, until the next unlock. The messages get at least 45% of the window, and the column scrolls.

The first try let the boxes grow downwards, so that a second click on Save notes missed Keep both. An existing test
caught that. The boxes now keep to the foot of a large window, and a small one keeps its distance from the foot.

**Tests.** `test_the_question_promises_no_undo_and_no_delivery_once_erasing_is_ticked`,
`test_a_lock_says_so_if_it_leaves_a_reply_unsent` and
`test_banners_and_boxes_leave_the_messages_room_on_a_small_screen`.

**Cost.** Anyone who can open the lock screen learns that some reply is queued.
