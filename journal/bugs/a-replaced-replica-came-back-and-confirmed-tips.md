# A replaced replica booted again, and confirmed tips in its successor's place

- **Found by** a model tester of the operator's tools.
- **How it showed.** The old server of a replica that had been moved with `--lost` came back. The new one lost its peers, and got no mail. With the third replica down, tips were confirmed that only one listed replica held, and one lost disk lost them.
- **Cause.** A replica keeps its key when it moves, and servers use a key's newest link. The old server knew that its key had moved, but that only kept it from saying "ready".
- **Fix.** A server whose disk was at an address that its key has left admits no other server, which also closes its links. It follows the directory at public ports, so it comes back if the move is undone.
- **What that missed.** The same tester rebuilt a dead replica under its old host name, which takes no petition, and booted the old server. So a server that has no caller now calls its listed address, if that isn't its machine's own. If something answers and the call doesn't arrive, it dials nobody until it is called. Going by the answer alone would have cut an honest server's links whenever its router loops back.
- **Not chosen.** A new key at every move would do nothing for petitions that 0.5.0 makes. It would also take the folder from under a replica that runs in it, before the petition is even signed. Silencing every server that nobody has called would stop one that can only dial out, which works today.
- **Tests.** `a_lost_replica_that_boots_again_takes_no_link_from_its_successor` and `a_replica_behind_a_router_is_ready_once_it_has_been_called` fail without their fixes. Also `a_server_that_its_key_has_left_holds_no_tip_until_the_key_is_back`. Both of the tester's cases pass.
- **Cost.** A replica that keeps its data at a new address behind a router stays out until its operator removes `data/address`, as its status says. The old server still has links for the moment that it takes to hear of the move, and one that runs 0.5.0 keeps them. A rival keeps its links for up to a round after its start.
- **Still open.** We then made the check run for as long as the server does, which mends a server that was cut off and not restarted: `a_running_replica_gives_way_once_its_address_leads_to_another_with_its_key`. But one that is left running keeps its earlier callers, and a call has to count as proof, since a proxy may answer a probe and not pass it on. `so_it_does_while_its_earlier_callers_stay_on_the_line` is expected to fail.
