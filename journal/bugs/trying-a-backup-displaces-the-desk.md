# Trying a backup replaced the newsroom's key

**Found by** a model tester of the newsroom.

**How it showed.** A `list` in a scratch folder on day 31 rotated the key, and the real desk opened no later tip.

**Cause.** Any desk renewed a card that was due.

**Fix.** A restored desk replaces no card until it replies, is told to, or is served with 15 days left.

**Test.** `trying_a_backup_when_the_key_is_due_leaves_the_real_desk_its_tips`.

**Cost.** A restored desk that is only ever read from the command line needs one `rotate`, and says so.
