# The shaper kept the founding least line

- **Found by** a model tester, by reading. We did not run it on real lines.
- **How it would show.** After a charter changed `least_line`, relays timed their links by the new rate, while each shaper's floor stayed at the old one.
- **Cause.** The driver took its limits from the genesis, and nothing told it of a later charter.
- **Fix.** A server whose directories differ in that rate gives its driver the newest with each ping.
- **Test.** `a_server_tells_its_driver_of_a_least_line_that_is_no_longer_the_founding_one` and `the_sure_rate_follows_a_new_charters_line`. No test covers the one line of the driver that joins them.
- **Cost.** None.
