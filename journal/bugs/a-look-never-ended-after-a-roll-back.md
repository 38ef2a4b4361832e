# No look for replies ended after the replicas and the desk were put back together

- **How it showed.** `source read` ran until its timeout and spent its allowance, though nothing was lost and the desk was unlocked.
- **Cause.** A phone believes no table that is older than one which it has read. The replicas had gone back to an older one, and a desk that came from a backup built none, since its letters had not changed.
- **Fix.** Any desk owes a table if two replicas may have lost mail since the last was built, whether or not it has letters. A command waits for that table too.
- **Rejected.** Having the phone believe an older table in the end. One that lags or lies could then hide a reply from a look that is called complete.
- **Left.** Until the desk is next unlocked, `read` still tries and exits 1. Replies may indeed be missing then. If nobody notices the roll-back, a desk on trial builds its table only on the next day.
- **Test.** `a_phones_look_ends_after_the_replicas_and_the_desk_are_put_back_together`.
