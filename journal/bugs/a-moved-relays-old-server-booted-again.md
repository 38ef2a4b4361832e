# A moved relay's old server booted again, and stalled its cascade

- **Found by** a model tester of the operator's tools.
- **How it showed.** The guide said only to stop the old server, so a reboot started it. With no spare relay, the only cascade carried at 8 of 85 looks, against 83 without the old server, and there were 37 documents in 3.3 terms. With a spare, the relay was suspended. Nothing was lost and nobody was expelled. Neither server's status named a second one.
- **Cause, from reading.** Both offer their own mix key and address, and the later offer counts. Servers use a key's newest link. The one that isn't listed refuses batches, which orders another repair.
- **What changed.** The guide now has the old service disabled and its folder erased. Both servers' advice names a second server as a possible cause. Neither is a fix.
- **Still open.** No fix was tried. A relay could stay out if it starts and finds its key listed at another address, as a replica does. But a relay sets its own address, so one that is moved back, or whose `address` is corrected, sees the same thing. Telling them apart takes a record of the operator's last choice, such as a signed count of moves.
- **Test.** `a_moved_relay_stays_at_its_new_address_though_its_old_server_boots_again` is expected to fail. It passes if the old server stays off.
