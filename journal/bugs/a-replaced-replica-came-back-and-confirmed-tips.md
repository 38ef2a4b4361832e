# A replaced replica booted again, and confirmed tips in its successor's place

- **Found by** a model tester of the operator's tools.
- **How it showed.** The old server of a replica that had been moved with `--lost` came back. The new one lost its peers, and got no mail. With the third replica down, tips were confirmed that only one listed replica held, and one lost disk lost them.
- **Cause.** A replica keeps its key when it moves, and servers use a key's newest link. The old server knew that its key had moved, but that only kept it from saying "ready".
- **Fix.** A server whose disk was at an address that its key has left admits no other server, which also closes its links. It follows the directory at public ports, so it comes back if the move is undone.
- **Not chosen.** A new key at every move would do nothing for petitions that 0.5.0 makes. It would also take the folder from under a replica that runs in it, before the petition is even signed. Shutting every server that nobody has called yet would stop one behind a router at each start.
- **Tests.** `a_lost_replica_that_boots_again_takes_no_link_from_its_successor`, which fails without the fix, and `a_server_that_its_key_has_left_holds_no_tip_until_the_key_is_back`. The tester's case passes.
- **Cost.** A replica that keeps its data at a new address behind a router stays out until its operator removes `data/address`, as its status says. The old server still has links for the moment that it takes to hear of the move, and one that runs 0.5.0 keeps them.
