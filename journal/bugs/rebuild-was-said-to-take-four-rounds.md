# A broken cascade was said to be rebuilt in four rounds

**Found by** a model tester who checked a record of requests against the promises.

**How it showed.** The new cascade started 5.0 to 8.4 rounds after a relay was killed.

**Cause.** Four rounds is the time from a proof. A dead relay must first be missed, which takes three more.

**Fix.** Only the words, which now say five to nine rounds. The waits are as they were.

**Tests.** `a_lone_cascade_is_rebuilt_with_a_spare_and_its_relays_are_kept_apart` allows eight rounds, and
`each_of_twenty_cascades_that_break_in_a_row_is_rebuilt_within_four_rounds_of_the_proof` four.
