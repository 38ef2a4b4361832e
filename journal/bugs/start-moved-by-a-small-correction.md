# A small correction of the clock moved a relay's start into the next round

- **Found by** the simulator's seed 15000020, in which two drained relays came back a millisecond before a round began.
- **How it showed.** Each told its entry that it was ready for that round, then refused the round's batch as `Restarted`, and lost a sound link.
- **Cause.** The round in which a server started was worked out anew from its clock's offset, which every pong corrects by a few milliseconds.
- **Fix.** It goes by the offset of the clock's last step, unless corrections since then come to a quarter of a round. No relay signs for a round in its first half, so that much is safe.
- **Tests.** `only_a_large_correction_moves_the_round_in_which_a_server_started`, and the seed.
