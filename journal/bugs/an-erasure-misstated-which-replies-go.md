# An erasure misstated whether a lost desk's reply would go

**Found by** a model reader of [an earlier fix](an-erasure-took-a-later-threads-reply.md).

**How it showed.** A restored desk deleted a thread that the lost desk had answered, and the source wrote again. Erasing the old thread then warned of no waiting reply, and withdrew it.

**Cause.** The question counted another copy's replies with the source's latest thread. The erasure goes by the tip that each answers.

**Fix.** Both use one rule.

**Test.** `erasing_either_thread_of_a_source_says_whether_…`.

**Cost.** None.
