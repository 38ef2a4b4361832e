# Two replies swapped places at an undeletion

**Found by** a model tester who read [the last fix to joining](three-undeletions-misordered-a-reply.md).

**How it showed.** A source had two threads, and each got a reply while the other was deleted. Once they were joined, the earlier reply stood last. If both were still queued at an unlock, the source's phone swapped them too.

**Cause.** A reply noted only which thread it had overtaken, and that can't order two replies. This was the third patch to that rule.

**Fix.** The rule is gone. While a source has several threads, every new message takes the next number in one count, and joining merges by those. A reply names the earlier ones by the same count.
Tips of one phone and one day still go by their own numbers, and what an earlier release stored goes by its days.

**Cost.** 24 bytes for each such message, in the field that the old rule had.

**Tests.** `whatever_is_deleted_and_brought_back_a_sources_messages_end_up_in_the_order_in_which_they_came` draws 150 histories, and the old rule failed the seventh.
`replies_in_two_threads_of_one_source_name_each_other_as_they_were_written` shows the phone's side.
