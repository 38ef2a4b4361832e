# Sending a tip again kept its reply back

**Found by** a model tester of the clients.

**How it showed.** A source came back after a week, or after a change of key. The phone sent the whole of a long tip again before its first poll, so `read` timed out while the reply waited.

**Cause.** Every due fragment went ahead of every poll, also those of a tip that was stored already.

**Fix.** Such fragments come after the polls, and wait while a look goes on. A receipt then calls them off.

**Test.** `a_source_who_comes_back_gets_the_reply_first_and_a_tip_that_was_read_does_not_go_again`.
