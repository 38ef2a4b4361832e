# A batch that is sent late on purpose can cut a slow, sound link

- **Found by** a model reviewer of the timers.
- **How it shows.** A hostile hop sends a batch at the end of the next hop's last round. The link after that needs over a round for it, and its far end refuses it as `TooLate`.
- **When.** On the least line a round's batches cross in under a round. So it takes a slower line, or several full rounds let out at once with the oldest last.
- **Why no deadline mends it.** Each hop has one round more than the hop before, and ten rounds have room for no more. Earlier deadlines for long batches would have an honest, overloaded cascade refuse them.
  If such a refusal cut nothing, any relay could turn batches away and keep its link. All this was worked on paper.
- **Fix.** Both ends [waive the cut](../waivers-and-detours.md#a-batch-that-is-sent-at-the-last-moment). The batch is still lost there.
- **Test.** `a_batch_that_is_sent_at_the_last_moment_cuts_no_later_link_that_needs_over_a_round`.
