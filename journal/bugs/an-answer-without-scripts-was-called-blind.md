# An answer without scripts was marked as written blind

- **Found by** a model tester of [the fix that brought it in](a-tip-claimed-to-have-seen-a-reply.md).
- **How it showed.** With scripts off, a source answered the reply at which the screen had opened. The desk marked the answer as written before the source had that reply.
- **Cause.** One press both sent the message and marked the reply as seen, in that order.
- **Fix.** The reply is marked first.
- **Test.** `test_without_scripts_an_answer_has_seen_the_reply_that_its_screen_opened_at`.
