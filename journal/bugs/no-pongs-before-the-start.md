# Witnesses stopped answering before the network's start

- **Found by** a model tester of the change that gave each relay an allowance of pongs.
- **How it showed.** A relay that joined early got 32 pongs and no more, and `status` told its operator to check the firewall.
- **Cause.** Allowances were renewed with each round, and the round stays 0 until the start.
- **Fix.** Until then they are renewed by the steady clock.
- **Test.** `a_witness_goes_on_answering_a_relay_that_joined_a_day_early`.
- **Left.** Before the start, `doctor` takes the time that is left for an error of the clock.
