# A tick on identical tips muted a follow-up in their place

**Found by** a model reviewer of the desk's pages. The newest sender of a ticked group wrote again. Mute then took only
that unread follow-up, and left the copies.

**Cause.** The tick named the group by its newest thread, and the group was looked up from that thread when the tick was
used. The row had that thread's id too, so a refresh moved the tick and the focus to the follow-up. It showed without
scripts as well.

**Fix.** A group's tick names no thread. It has what the copies share, the listing that showed them, and their number. A
refresh keeps all three, so a later copy is not taken either. The page says how many have left the group.

**Test.** `test_a_ticked_group_is_muted_without_the_copy_whose_source_has_written_again`, with and without scripts.

**Cost.** If older threads have come back into a ticked group and made it larger, the act is refused.
