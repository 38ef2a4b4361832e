# Witnesses' pauses looked like loss on every relay's line

- **Found by** a model tester of the core, on real processes.
- **How it showed.** Witnesses paused for half a round, one at a time. Every relay pleaded a setback, so nobody could dispute an obstructor, and a hostile relay had three sound ones rested alone.
- **Cause.** [The rule for lossy lines](lossy-line-rested-a-neighbour.md) put every late pong down to the relay's own line.
- **Fix.** A pong says for how long its witness has run without a stall, and counts only if that covers the whole round trip. The awake clock misses stalls of 0.2 s, so a witness wakes every 50 ms and looks at the gaps.
- **Test.** `witnesses_that_pause_in_turn_bring_no_setback`.
- **Cost.** Twenty wakings a second at an idle witness, and four bytes in a pong. Hostile witnesses can keep their own pongs from counting, as they could by silence.
- **Left.** Loss on most witnesses' own lines still looks like loss on the relay's.
- **Not taken.** Timing only the way back needs nothing from the witness, but sees half as many losses, and none on a line that loses only on the way out.
