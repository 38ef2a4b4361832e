# A flood filled a desk's memory, and the desk didn't mention it

**Found by** a model reading the manual's limits.

**Cause.** A desk took every tip and holds every thread in memory. A replica that rationed fragments told only its operator.

**Fix.** A listing gives the replica's count of records, and the desk warns. As the desk fills, it leaves tips at the mailbox unmarked: those without work, then those of threads that nobody has taken up, then all.
It warns, and fetches them as new once there is room. Erasing junk by itself was rejected, since a real tip may be among it.

**Cost.** A tip that waits too long expires, and its source is told. Someone who does the work for 2 GiB of tips shuts out first contacts until staff erase them.

**What is left.** A replica can't tell junk from tips, since the work is under the desk's seal. So real tips share the ration with a flood.

**Tests.** `a_filling_desk_leaves_the_cheapest_tips_first_and_fetches_them_once_it_has_room` and `a_desk_says_when_its_mailbox_is_so_full_that_it_rations_tips`. Neither uses the real sizes.
