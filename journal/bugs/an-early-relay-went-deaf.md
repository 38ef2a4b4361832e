# A relay that joined early went deaf

- **Found by** a model tester of the core, after the same mistake had been mended in the witness.
- **How it showed.** Half an hour after it had joined a network whose start was still ahead, a relay ignored every witness, and `status` blamed its firewall.
- **Cause.** It renewed each peer's allowance when the round changed, and the round stays 0 until the start. A replica did the same.
- **Fix.** Witnesses, relays and replicas all renew by the follower's `beat`, which goes by the steady clock before the start.
- **Test.** `a_relay_that_joined_a_day_early_goes_on_hearing_its_witness`.
