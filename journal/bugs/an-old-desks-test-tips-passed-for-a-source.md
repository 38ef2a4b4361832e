# An old desk's test tips passed for a source's

**Found by** a model tester of the desk. After a new root key, the new desk had an unread thread whose text was a bare
number.

**Cause.** The old desk, still unlocked, sealed its test tips to whichever card was current. A desk knows test tips by a
conversation that comes from its own root key.

**Fix.** While the directory that its phone holds lists another root, a desk sends none, and drops the one that is on
its way. The new desk can't filter them, since any mark that it could check without the old key would also hide a
source's tip that bore it. So an old desk that still runs 0.5.0 has to be locked or upgraded.

**Test.** `test_the_desk_of_a_replaced_root_key_sends_its_successor_no_test_tip`, on real processes.
