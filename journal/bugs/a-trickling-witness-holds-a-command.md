# A witness that trickled its answers held a command

**Found by** a model developer, by reading, while mending the same fault in phones.

**Cause.** A response that keeps coming at 16 kbit/s is waited for, for five minutes. The commands waited for every witness, or asked one at a time.

**Fix.** A document is fetched with the phone's own errands, so a slow witness gets a rival, and the winner is asked first from then on. Where every witness is asked,
enough good answers to include an honest one show how fast the line is, and the rest get twice that long, or the usual ten seconds.

**Tests.** `a_witness_that_trickles_is_overtaken_by_the_next` and `a_witness_that_trickles_is_left_behind_…`. Their trickler's answer is a good one, so they judge who won and not how long it took.

**Cost.** An honest witness on a far slower line than the others is shown as not answering. With too few others up to include an honest one, a trickler is still waited for, since it may be the only one that tells the truth.
