# `read --wait` went on waiting after a late reply had come

**Found by** a model tester who reviewed the phone's fixes.

**Cause.** It waited for the last message to be a reply, and a late one now stands higher up.

**Fix.** Any reply that arrives ends the wait.

**Test.** `a_wait_for_a_reply_ends_when_one_comes_though_it_stands_above_the_sources_last_message`, of the rule alone. The tester's script shows it on real processes.
