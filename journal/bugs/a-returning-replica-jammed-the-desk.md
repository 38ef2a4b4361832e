# A replica that had been away for 65 unlocks jammed the desk for good

- **Found by** a model tester of the mailbox.
- **How it showed.** A replica came back on its own sound disk. From then on the desk fetched no tip and posted no reply, and its status was healthy.
- **Cause.** The desk's only memory of the notes that it had read was the heading of its next one, which names 64 writers. Reading the old note pushed out the name of the present one, and reading that pushed out the old. Editions did the same.
- **Fix.** The desk remembers every writer. A heading is cut from that when it is written, and names first what the replicas list, so the next note replaces both. No format changed, and a jammed mailbox heals at the upgraded desk's first unlock.
- **Test.** `a_replica_that_missed_more_unlocks_than_a_note_can_name_jams_nothing`.
- **Not chosen.** A longer list only moves the jam, and replicas of 0.5.0 would refuse it.
