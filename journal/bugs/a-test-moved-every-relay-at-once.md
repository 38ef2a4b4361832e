# A test of the coalition moved every relay at once

- **Found by** a model's sweep of `sequences`. With seed 41004 and 18 seats, the last tip came ten rounds past the limit.
- **Trace.** The phone took epoch 9 in round 114. Its slots in rounds 125 to 161 reached no door. After 32 silent rounds it asked the witnesses, and it was through in round 173. The tip had gone twice by then, so its next tries waited until rounds 221 and 233.
- **Cause.** The test. Its documents list stand-ins at one set of addresses, and it started the shipped relays at another. A phone that was quick enough to get the last of those documents knew only dead addresses. It behaved as the specification says.
- **Fix.** The relays start where the documents list them. The limit and the seeds are as they were.
- **Tests.** `a_tip_arrives_in_time_though_its_phone_starts_…` keeps the seed, and failed first. What the old test tried by chance now has its own, `a_phone_that_knows_only_dead_addresses_…`.
- **Cost.** None in the product.
