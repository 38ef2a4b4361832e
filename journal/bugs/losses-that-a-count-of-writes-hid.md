# Replicas lost mail, and nobody noticed

- **Found by** model testers of the mailbox, who showed the first two ways and read of the third. The fourth was a listed limit.
- **How it showed.** A phone showed a tip as stored, the desk never had it, and no new card called for it. It happened (1) when old disks came back after empty ones had taken the tip, (2) when `origin` was damaged after a loss, (3) when a replica that was put back restarted before it was warned, and (4) when the witnesses restarted as the replicas were put back.
- **Cause.** (1) An empty disk counted its writes from 0, so the old disk's count was the higher. (2) An unreadable `origin` was taken for round 0. (3) A witness compared each run only with the one before. (4) Witnesses kept the counts in memory.
- **Fix.** Writes are numbered from the present round, so a later one is higher on any disk. Witnesses of 0.5.0 compare those as they did counts. A damaged or missing `origin` is a loss. A witness warns until the replica has saved its record of the loss, and keeps what it has heard in a file.
- **Test.** The first four tests of `losses.rs`.
- **Cost.** Each witness saves one small file every two rounds, off its main thread.
- **What is left.** If the witnesses' disks are put back with the replicas', no server remembers the later state. [Relays now do](witnesses-were-put-back-with-the-replicas.md).
- **A fifth way,** from a model tester of the core. The desk needed two replicas to tell of a loss, and one that stayed dead told nothing. One loss and one silence now suffice: `a_tip_is_called_for_if_one_of_its_replicas_lost_its_disk_…`.
