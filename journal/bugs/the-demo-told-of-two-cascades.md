# The demo told of two cascades when it had one

**Found by** a model reviewer, who asked why a test of the demo had been given two minutes to wait for a relay's place.

**Cause.** A relay that was slow to start missed the first epoch, which then had one cascade and four spares. The demo said that the authorities
had agreed on two as soon as its phone was ready. `status` on the relay that it suggests could then show no place.

**Fix.** The demo waits until every relay has a place. The volunteer's test asks for that at once again.

**Test.** `the_demo_tells_of_two_cascades_only_once_a_slow_relay_has_its_place` stops one relay until the first epoch is agreed.

**Cost.** After a slow start, the demo waits up to 20 s for the next draw.
