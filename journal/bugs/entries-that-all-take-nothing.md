# Entries that all take no packets keep their places

- **Found by** a model reviewer of the tests, who ran `tips_get_past_every_obstructor`. CI leaves that out for its length, and it failed.
- **How it shows.** One draw gave all three cascades a hostile entry. With `idle` or `unposted`, none was rested before the next draw, and with `skim` only after 32 rounds. A network of one cascade needs only one such entry. It was seen in the simulator only.
- **Cause.** The second hop expects as large a share of witnesses' loops to be answered as at the other entries. Its floor of three quarters is a share of the accepted loops, and these entries accept none.
- **Why it stays.** It was found in the release's last hour, and no fix was built. A floor on the loops that are due is the obvious one. But loops also go unaccepted when witnesses can't reach the doors, and every entry would then be disputed at once.
- **What it costs.** No tip moves until the next draw. None is lost, since none is accepted. With a third of the relays hostile, about one draw in 3 is such with one cascade, one in 27 to 45 with three, and under one in 50,000 with ten.
- **Test.** `an_entry_that_takes_no_packets_rests_though_there_is_no_better_one_to_compare_it_with`, which is expected to fail.
