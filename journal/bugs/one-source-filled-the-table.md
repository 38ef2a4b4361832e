# One source's phones crowded out everyone's replies, and a fifth phone got none

- **Found by** a model tester of the mailbox. The fifth phone was a listed limit.
- **How it showed.** With 2 MB of replies for a source with four phones, no other source got a reply or a receipt. With a full table, commands waited out their time and said that the replicas hadn't answered.
- **Cause.** A thread was charged for each of its phones, and everyone's receipts and new replies went before any spare phone did. Replies that were left out counted as work still to do, so the desk was never idle. A phone that wasn't served saw what one with no reply sees.
- **Fix.** A thread counts once, the longest give way first, and a 64th of the table is kept for short ones. Spare phones share what is left. Any phone that isn't served gets one row that says so, names itself again, and so becomes the latest. Clients of 0.5.0 see that row as a miss, as before. Replies with no room are counted apart, and the desk warns of them.
- **Test.** `one_sources_phones_and_long_replies_crowd_out_no_short_thread`, `a_fifth_phone_gets_its_replies_…` and `replies_that_the_largest_table_has_no_room_for_…`.
- **What failed.** The first fix left commands waiting all the same: trying the left replies again in each period counted as a change, and so did any table that was still on its way.
- **What a model tester of the fix found.** A desk of 0.5.0 leaves a phone out in silence, so a new phone took that miss for complete. The salt now says whether a desk tells. A former desk's word was ignored, and now counts too.
