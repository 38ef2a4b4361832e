# Removing oneself worked, and exited 1

**Found by** a model tester of the newsroom.

**How it showed.** It said that the desk was locked.

**Cause.** The command asked for a report with the login that it had just removed.

**Fix.** It asks only for the state of the line, which needs none.

**Test.** `a_desk_is_made_backed_up_and_restored_and_each_mistake_names_its_cause`.
