# A restarted authority sat out a whole term

**Found by** a model tester of the directory. One authority had reported alone for a repair. Another restarted, and said "recovering its votes" until the next document.
With three more down, that document never came.

**Cause.** Any peer that had begun sent it into the slow recovery, which waits for six peers to leave two views. Nobody was voting, so no view ended.

**Fix.** A precommit takes a quorum of prevotes. So if six peers have cast no vote since its start, it has no lock to forget, and at worst prevoted in view 0.
It votes for nothing there once an agreement is under way, and freely after that. Having its vote start the others' views was rejected, since a liar could then run them up for ever.

**Test.** `an_authority_that_restarts_after_a_lone_report_counts_towards_the_next_quorum`.

**Cost.** One empty view, if that agreement needs its vote.
