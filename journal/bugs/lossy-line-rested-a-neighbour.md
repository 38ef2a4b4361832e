# A lossy line rested a sound neighbour

- **Found by** a model tester who recorded clients' requests under faults.
- **How it showed.** One relay's line lost 3% of its IP packets. After 41 to 50 rounds it rested for three hours with a sound neighbour.
- **Cause.** Loss slows every long message, so the tallies filled. A relay pleaded its line only when most pongs of one round were slow, and loss delays about one pong in seventeen.
- **Fix.** A relay also pleads when most witnesses' pongs have each come 0.2 s late, TCP's least wait to send again, in as many different rounds of the last 64. Hostile witnesses can't bring that about alone, and one hiccup that all share is one round.
- **Test.** `a_relay_whose_line_loses_packets_pleads_that_before_it_is_disputed_and_disputes_nobody`, and its twin `one_witness_whose_pongs_are_often_late_brings_no_setback`.
- **Cost.** Such a relay disputes nobody, and a hostile neighbour can have it answer alone. Where every line loses 1%, obstructors rest only through neighbours whose lines don't.
- **Not taken.** Counting no slow rounds would let a relay choke its cascade for ever. Pleading only once disputed races with the witnesses' hearing. Pleading only on its own slow crossings misses a line that loses on the way in.

## The sign came too late

The test passed by its deal: one seed of 56 failed with the lossy relay as hop 3. At one ping a round, a given witness has no late pong in 32 rounds one time in seven, and by then a tally is full.

A relay now pings four times a round while a link is slow, and the receiving end of a link times it for that purpose. The sign is counted over 64 pings, and not 64 rounds. So a sound line looks lossy no more of the time, and a choker gains no excuse.
The test runs on 16 seeds in each position. It costs four times the pings in a slow cascade.

**What remains.** On real processes, a line that loses 3% sometimes makes its links slow for long enough to be disputed. Its relay then rests alone, as a choker would, and its neighbours keep their places.
