# A replica with a full disk said that no reply waited

- **Found by** a model tester of the core, whose own checker saw it in a record under load and faults.
- **How it showed.** The other two replicas stored a reply. The full one went on answering polls with "nothing", its peers synced its commits, and so the exit never turned to them. `source read` exited 0 for as long as the disk was full.
- **Cause.** A replica that had caught up once stayed able to answer. We had mended this for mail that it can't read, and not for mail that it couldn't write, or was cut off from.
- **Fix.** After a failed write, or three rounds without a word from either peer, it answers no slice until a pass that began afterwards has ended. The exit asks another replica.
- **Tests.** `a_replica_that_could_not_store_a_reply_…` and `a_replica_that_was_cut_off_from_a_reply_…`.
- **Cost.** A quarter of a round for each exit that has to move on.
- **Left.** A replica that only the desk can't reach lacks a new reply until its next pass, within two rounds.
- **Not chosen.** Holding each delivery until a peer has vouched that no letter is missing. The wait would tell exits when a desk replies.
