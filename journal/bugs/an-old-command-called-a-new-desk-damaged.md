# A command of 0.5.0 called a newer desk's answer damaged

**Found by** a model tester, as a suspicion about backups.

**How it showed.** Beside this release's `serve`, any command of 0.5.0 said that the answer was "damaged or of another kind". The backup and the desk were whole.

**Cause.** The server did tell it to use the same release. But the length of the output now followed every answer, and 0.5.0 refuses bytes that are left over.

**Fix.** Nothing follows a refusal.

**Test.** `a_refusal_can_be_read_by_a_release_that_has_other_answers`.

**Cost.** None.
