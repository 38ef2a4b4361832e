# A peer that lies about its delay is not paced

- **Found by** the developer who built the shaper.
- **How it shows.** A peer that says that each probe came at once is sent its long messages faster than the line carries them. The queue is in other peers' way until that message has gone.
- **Cause.** The wait on the way out is read from the receiver's own clock, since a round trip would count the way back too.
- **Not fixed.** Nothing was built. Round trips would stop this lie, but not that of a peer which delays its echoes while the line is empty. Only other peers' probes, sent meanwhile, can show the queue.
- **Test.** `a_peer_that_claims_a_faster_line_is_paced_all_the_same`, which is expected to fail.
