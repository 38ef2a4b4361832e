# `read --wait` went on waiting after a late reply had come

**Found by** a model tester who reviewed the phone's fixes.

**Cause.** It waited for the last message to be a reply, and a late one now stands higher up.

**Fix.** Any reply that arrives ends the wait.

**Test.** None in the project. The tester's script on real processes shows it.
