# Commands blamed the network for witnesses of version 0.1

**Found by** a model tester of the operator's tools.

**How it showed.** `init`, `audit` and `coalition` said to check the network.

**Cause.** Those servers only hang up, and the search for witnesses kept no failure but a named release.

**Fix.** If no witness answers, a hang-up is reported with what it may mean.

**Test.** `witnesses_that_only_hang_up_are_not_blamed_on_the_network`.
