# Restoring a backup twice hid the loss of a tip

- **Found by** a model tester of the core.
- **How it showed.** Each replica was tried alone on its backup, and then all were restored again. Only the trials were warned, and a stored tip waited a week.
- **Cause.** Once a replica had recorded its loss, the witnesses took its number for their own. With no slice to store, that was still the old disk's. A start on an empty disk did the same with 0.
- **Fix.** After any loss a replica makes a write that is numbered by the present round, and only then says that it knows.
- **Test.** `a_loss_is_noticed_though_each_replica_was_first_tried_…`.
- **Cost.** One write for each loss.
- **Not chosen.** Witnesses could keep the highest number. But a replica of 0.5.0 counts from 0 on a new disk, and would then be warned at every start.
