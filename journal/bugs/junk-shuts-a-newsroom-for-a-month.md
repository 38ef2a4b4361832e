# Junk shut a newsroom for a month, and nobody was told

**Found by** a model tester, by reading. Nobody has sent the 8 million fragments to a real replica.

**Cause.** A replica took fragments until it held 8 million records, and then none until they expired. Its status showed nothing.

**Fix.** The last 2 million are given out evenly over a record's life, which is about 57,000 fragments a day for three replicas. So tips get in again as soon as a flood ends.
From 6 million on, the status says so and an alert fires. A fragment that is already held is confirmed, however full the replica is.

Dropping old or unfinished tips would have made more room, but their phones have been told that they are stored.

**Cost.** An honest newsroom is rationed from 6 million records, where it was stopped at 8.

**What is left.** While a flood lasts, tips share the ration with it. The proof of work lies under the desk's seal, so a replica can't tell them apart.

**Test.** `an_hour_after_any_flood_there_is_room_for_the_longest_tip_until_that_flood_has_expired`, on the rule alone.
