# Servers that were left behind said that all was well

**Found by** a model tester of the coalition's tools.

**How it showed.** After a switch of version, a relay said "Nothing to do", a replica was ready, and `doctor` passed the version and blamed the network.

**Cause.** The follower knew, and only logged it once. Commands named the version only if no witness gave a readable directory, and one that was left behind did.

**Fix.** `Follower::outdated` goes into each role's status. One certified directory of a later version is enough for any command to say so, and fails `doctor`'s check of the version.

**Test.** `a_network_without_noise_says_so_and_so_does_a_server_that_it_has_left_behind`.
