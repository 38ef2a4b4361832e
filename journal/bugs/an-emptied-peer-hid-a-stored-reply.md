# After a lost disk, a replica denied a reply that a peer still had

- **Found by** a model tester of the clients, as three reads in one long run with repeated wipes. We rebuilt the faults in a test, and can't show that those three had this cause.
- **How it showed.** `read` exited 0 without a stored reply.
- **Cause.** A stored table is on two replicas, so a replica took one peer's word that it lacked nothing. That is false once either has lost a disk.
- **Fix.** While any replica's last loss is later than its last table, a replica waits for both peers' listings, and answers no slice while either has a later table.
- **Test.** `no_replica_denies_a_stored_reply_while_a_peer_that_answers_still_has_it`.
- **Cost.** In that state a replica that starts beside a dead peer serves three rounds later.
- **Not a bug.** An older entry feared that a phone would miss the next reply once the desk and the replicas had lost one that it had read. With tables it doesn't: `a_phone_gets_the_next_reply_though_…`.
