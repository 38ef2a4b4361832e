# The checker wanted a repair from seats that had no quorum

- **Found by** the simulator, in fresh seed 210000080.
- **How it showed.** Both cascades stayed closed from round 54 until the load ended, after three relays had lost their disks.
- **Cause.** Traced on `be6d3257`. One seat of four was a silent liar, and another had been put back on an old disk. That one [needs the liar's answer](../vote-recovery.md) before it votes, so only two seats could. The simulator excused the overdue epoch, but not the repair that was missing for the same reason. With a liar that speaks, the same scenario passes.
- **Fix.** The seat counts as down for both checks, over the same time and on the same conditions.
- **Test.** `a_cascade_waits_for_its_repair_only_while_a_silent_liar_keeps_a_restarted_seat_out`, and the seed.
- **Cost.** None.
- **Wrong guess.** That the wiped relays' pleas kept the cascades closed. They had [a fault of their own](a-lost-key-was-pleaded-again-after-its-repair.md).
