# The old server of a replica that had moved said that it was ready

- **Found by** a model tester of the operator's tools.
- **How it showed.** Its status gave the new address and no problem, though the new server had never run.
- **Cause.** Any inbound link counted as proof of the listed address, and links to the old one outlive the move. Only its pings knew better.
- **Fix.** Its status follows the same rule as its pings, and says what to do.
- **Test.** `a_replica_that_runs_on_after_its_move_is_not_ready`.
