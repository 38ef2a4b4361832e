# A replica that lacked the newest table said that no reply was waiting

- **Found by** a model tester of the clients. The case of fast clocks came from reading.
- **How it showed.** With a slow path from the desk to one replica, `source read` exited 0 without a reply that the desk called waiting.
- **Cause.** A replica held slices back for a table only after a start, a failed write or a silence. It stayed with the slow desk though a peer had the table, and it refused one from the future that both peers had stored.
- **Fix.** Replicas tell each other of a new table at once. One whose peers all have a later table answers no slice, so that exits turn to them, and fetches it from a peer whatever its date.
- **Test.** `a_replica_that_is_slow_to_get_a_table_never_says_…` and `a_replica_takes_a_table_that_its_peers_stored_…`.
- **Cost.** Once a period, the last replica to get the table holds its slices for as long as one copy between replicas takes.
- **What that uncovered.** `a_replica_that_missed_a_reply_does_not_go_by_a_peer_…` had passed by its timing. An emptied replica called itself caught up with one peer's old table, while the other's was still coming. It now waits for that.
