# A bridged batch held up its mate's receipts

- **Found by** `a_burst_of_held_batches_doesnt_set_honest_hops_on_a_slow_link_against_each_other`, when other changes moved its luck.
- **How it showed.** A hostile entry released four rounds at once, and the sound link after the second hop was named.
- **Cause.** The third hop bridged one of those batches while its own were queued on a slow line. Its receipts then waited behind that batch for over a round.
- **Fix.** A mate bridges a batch only while no other round's is on its line. That replaced the rule about its own being a round late.
- **Test.** That one. It was also run once on 100 seeds in place of 8, and passed.
- **Cost.** A busy mate leaves more batches to the next reminder.
