# A reply that the mailbox had lost was shown after later ones

**Found by** a model developer, while making the desk post lost replies again.

**How it showed.** "Come" stood below the "do not come" that had withdrawn it.

**Cause.** A phone's only order was that of the niches, and a lost reply goes again in a later niche.

**Fix.** Each reply names the earlier ones that are unseen. A phone remembers those that it lacks, and shows one that comes later ahead of the reply that named it, with a note.
The vault keeps the order of arrival, and `mark_seen` and clearing go by that. Otherwise a late reply would slip in among the seen ones, and be cleared unread.

**Rejected.** A count, since a restored desk counts again and its new replies would be sorted among the old. A time alone, since the desk stores none finer than a day, and so has none for a reply that goes again.

**Cost.** Four bytes in a reply for each unseen one before it, up to 1 KiB.

**Tests.** `a_reply_that_the_mailbox_lost_is_shown_before_those_written_after_it`, `a_late_reply_stays_unseen_and_uncleared_until_it_has_itself_been_shown`
and `a_reply_that_a_tip_has_passed_over_goes_again_and_is_shown_in_its_place`.
