# Adding to a colleague's note made it one's own

**Found by** a model tester of the newsroom.

**How it showed.** The next `note` dropped her text without `--replace`.

**Cause.** Only the last writer was recorded.

**Fix.** A thread records whose each kept line is.

**Test.** `a_colleagues_line_stays_theirs_however_often_another_adds_to_the_notes`.
