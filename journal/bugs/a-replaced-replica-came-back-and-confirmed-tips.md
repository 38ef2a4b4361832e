# A replaced replica booted again, and confirmed tips in its successor's place

- **Found by** a model tester of the operator's tools.
- **How it showed.** The old server of a replica that had been moved with `--lost` came back. The new one lost its peers, and got no mail. With the third replica down, tips were confirmed that only one listed replica held, and one lost disk lost them.
- **Cause.** A replica keeps its key when it moves, and servers use a key's newest link. The old server knew that its key had moved, but that only kept it from saying "ready".

## The fix, in five steps

Each step left a case open, which the next closed.

1. A server whose disk was at an address that its key has left admits no other server, which also closes its links. It follows the directory at public ports, so it comes back if the move is undone.
2. The same tester rebuilt a dead replica under its old host name, which takes no petition, and booted the old server. So a server whose listed address isn't its machine's own now dials nobody until it is called. While something answers at that address, it waits for good. One that was in place, and has lost its callers, calls the address each round. It gives way if that is answered and no call arrives.
3. With nothing at the address, it took full part after four rounds. Now it [answers nobody until it is called](an-old-server-confirmed-tips-while-its-successor-was-down.md).
4. A model developer reran the rebuild with the successor down. The peers had kept their old lookup of the name, called the old server, and so convinced it. It confirmed a tip, and its successor never became ready again. Now a disk remembers what its name resolved to when that was its machine's own. If the name has left all of those addresses, and the machine still has one, it leaves as in step 1, whoever calls. That also covers an old server that was never stopped.
5. A model tester of that step gave the old machine the line `127.0.1.1 NAME` in its hosts file, as Debian's installer does. The name then always seemed its own, and it was a full twin with no caller. Now such a line counts only when a disk first runs under that name. After a restart it waits for a call, as behind a router.

## Not chosen

- A new key at every move would do nothing for petitions that 0.5.0 makes, or for a rebuild. It would also take the folder from under a replica that runs in it, before the petition is even signed.
- Leaving at any change of a name's addresses would stop a replica behind a router with dynamic DNS, and one whose disk moves with the name.

## Tests

`a_lost_replica_that_boots_again_takes_no_link_from_its_successor` and `a_replica_behind_a_router_is_ready_once_it_has_been_called` failed without their fixes. Also `a_server_that_its_key_has_left_holds_no_tip_…` and `a_running_replica_gives_way_…`.

Step 4 has `nor_that_a_host_name_still_leads_to_a_machine_that_it_has_left`, and five honest changes in `a_call_is_enough_if_a_host_name_changes_in_any_other_way`. On real processes with a private hosts file, its two cases failed before it and pass with it. Step 5 has `a_restarted_server_whose_hosts_file_has_its_name_waits_for_a_call`. The tester's case passes, and three such replicas are ready within about two seconds of any restart, with rounds of half a second.

## Cost

- A replica that keeps its data at a new address behind a router stays out until its operator removes `data/address`, as its status says. So does one whose name is repointed at a proxy for the same machine. So can a new one behind a router that is started before its move, if a peer hears of the move first and calls it.
- The old server takes part for the moment that it takes to hear of the move.
- If all three replicas have such a line, or routers that loop back, and restart together, they wait until an exit or a desk calls. After an outage that outlasts their published keys, that may take opening the desk.
- In its first moment, the old server may tell the witnesses its count of writes. Its successor then takes its own disk for an old copy at its next start, and is ready only once both peers run. It takes tips meanwhile.
- A replica looks its own name up once a round.

## Still open

A call doesn't say which address it dialled. So an old server believes callers that haven't heard of the change, if it can't see that itself: behind a router, under its successor's IP address, or with an empty data folder. With a line in its hosts file it needs no caller, if it was never stopped or its data folder is empty. Nor does it under its successor's IP address. One that runs 0.5.0 makes no check at all. `so_it_does_while_its_earlier_callers_stay_on_the_line` is expected to fail.

A call to its own address can't overrule its callers. A proxy may answer that call and not pass it on, and other callers hide whether it arrived. It would take a handshake in which a process knows its own call, which we have not tried.
