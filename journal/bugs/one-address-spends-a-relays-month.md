# One address could spend a relay's monthly bandwidth

**Found by** a model tester of the public port.

**How it showed.** An address asked a capped relay for the keys over and over. The relay drained in 30 s, and its cascade closed.

**Cause.** Downloads counted against the cap, and were limited only by a rate that knew nothing of it.

**Fix.** The port of a capped relay keeps a tab for each address, for every kind of response but those to packets. It is in the driver because the time and the hellos are answered outside the relay's queues, and would have served as well.

**What went wrong.** We first exempted whatever followed an invitation, and a model tester who reviewed it asked for the keys there. Now only a packet is exempt:
`a_download_that_takes_the_place_of_an_upload_goes_on_the_tab_too`.

**What is left.** Thousands of addresses can still spend a cap, and so can real packets, which a relay must carry.

**Tests.** `one_address_cannot_download_a_capped_servers_ration` and `a_day_of_floods_takes_about_a_quarter_of_the_ration_and_a_newcomer_is_always_served`.
