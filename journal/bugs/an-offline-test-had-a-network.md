# A test of a start with no network had one

**Found by** a run of CI on a busy machine.

**How it showed.** `test_the_guides_sample_runs_on_a_first_start_with_no_network` expected Queued, and saw Accepted.

**Cause.** It gave the sample a running demo, so it passed only if the sample beat its first slot.

**Fix.** The demo's relays are frozen meanwhile. The assertion is the same.
