# A bad sector at one replica hid a reply that two others held

**Found by** a model tester of failing disks.

**How it showed.** One replica got an I/O error on reading stored mail. It answered polls with "nothing", exits kept to it, and `source read` exited 0. Its status was healthy.

**Cause.** The error was turned into the answer for an empty niche. A wrong checksum gave that answer too, once.

**Fix.** A replica that can't read what it holds gives no delivery for that slice, so the exit asks another. It fetches the record again, and its status names the disk.

**What we rejected.** Forgetting the record, as for a wrong checksum. An error may pass, and if it strikes two replicas at once the only copies would be forgotten.

**Cost.** That slice waits for the exit's second try, and the exit can tell that one of its polls had a letter waiting.

**Tests.** `a_replica_that_cannot_read_a_reply_never_says_that_there_is_none_and_fetches_it_again`, and
`a_tip_that_no_replica_could_read_for_a_while_still_reaches_the_desk` for the rejected mend.
