# A backup that owed an erasure erased the source's later mail

**Found by** a model tester of the operators' tools. It came in after 0.5.0, with [one commit for each act](../one-commit-for-the-desk.md).

**How it showed.** A thread was erased and a backup made while the mailbox was away. The source wrote again and was answered. A desk from that backup never showed the new tip, and withdrew the answer.

**Cause.** What the desk owed named only a source, and took whatever letters the mailbox had for it when next heard. A read receipt goes by its tip's id, so withdrawing one erased the tip.

**Fix.** The debt has the round of its erasure, and takes only replies that were posted by then. Receipts wait until every tip has been fetched, after which those of new tips are the desk's own.

**Wrong guess.** Leaving the debt out of backups is shorter, but a folder that is put back from a copy has it too.

**Cost.** With the mailbox away, the round is by the desk's own clock. If that is slow, the lost desk's last replies stay until they expire.

**Test.** `an_erasure_that_a_backup_or_a_copy_still_owes_takes_no_later_tip_or_reply`.
