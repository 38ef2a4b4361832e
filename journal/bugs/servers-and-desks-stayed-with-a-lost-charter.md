# Servers and desks stayed with a charter that a roll-back had lost

- **Found by** model testers of the clients and of the operators' fixes, on real programs.
- **How it showed.** A replica that was off during the roll-back ignored every later directory, and said that it was ready. It never heard of its own move, and confirmed tips that one lost disk then lost. A desk never followed a moved replica. One witness that kept the charter pulled every relay and replica back to it, and the network stayed down.
- **Cause.** A directory with a charter more counted as proof that the other was forged. Phones had been given an exception, in their own code.
- **Fix.** The exception is now `Roster::outlives`, and part of `supersedes` and `discredits`, which everybody uses. A later directory that a quorum of the lost one's own keys have signed wins, in whichever order the two arrive. `audit` still holds a chain to an exported genesis, since two histories are what it should report.
- **Tests.** `a_change_that_a_roll_back_has_lost_gives_way_…` and `a_desk_follows_a_network_that_has_lost_a_change_…`.
- **Cost.** A quorum's signatures are checked once more, and only when a later directory lacks a change.
