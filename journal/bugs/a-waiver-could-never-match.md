# The waiver for five lost disks could never match

**Found by** CI, on 9360c51b.

**How it showed.** Kept seed 9101969 left one packet of round 29 without a verdict.

**Cause.** That seed wipes six of its 21 relays every three rounds. On this deal it wiped three of the packet's relays in round 30, and the other two in round 33. That is the known issue of five lost disks, which any deal of this seed can meet.
The waiver for that cause didn't cover it. It looked for lost disks among the recorded outages, where every stop is a restart.

**Fix.** The waiver reads the plan's faults, and the seed is now a chancy one with that cause alone. The product is unchanged, and its known issue stays open.

**Test.** `a_seed_that_meets_a_known_issue_by_chance_fails_for_no_other_cause`.

**Too wide at first.** It also excused a batch that had stalled, whose verdict needs no lists. It now takes a batch that came back, as `the_waiver_for_five_lost_disks_covers_only_a_batch_that_came_back` shows.
