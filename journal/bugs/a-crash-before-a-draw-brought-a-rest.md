# A crash just before a draw brought a rest

- **Found by** a model tester of the path, once, and then by seeds 200000103 and 200000149, after the checker had learnt that a first stop excuses no rest.
- **How it showed.** A relay that had never stopped before rested alone when it came back.
- **Cause.** No repair can come in a term's last rounds, and a draw charges no absence. A neighbour's dispute waited at the witnesses, and the relay's setback answered it with a rest.
- **Fix.** A witness shows such a dispute to a relay that pleads a restart, and holds it for four of its pings. The relay signs a drain for that place, and the lapse settles the dispute. An obstructor gains nothing, since it could always sign a drain.
- **Test.** `a_first_crash_is_a_free_lapse_though_it_comes_just_before_a_draw`.
- **Cost.** A dispute that involves a relay which restarted in the last 64 rounds waits three rounds longer. A relay that restarts within 32 rounds of losing its place can be made to pay a lapse by a false dispute, which used to rest it.
- **What we didn't do.** A relay could own to whatever place its disk last showed, but in both seeds the disk was lost. A new rule for documents would have needed a new version of the protocol.
