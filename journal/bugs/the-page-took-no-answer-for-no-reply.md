# The source's page took no answer for no reply

- **Found by** a model tester of the clients. `source read` had been mended, and the page had not.
- **How it showed.** After two lost polls "Looking for replies…" went away, and the page looked as it does when nothing waits.
- **Cause.** It asked only whether the phone was busy.
- **Fix.** The list and the conversation say so until the mailbox has answered that no more replies wait.
- **Test.** `test_a_look_that_got_no_answer_does_not_pass_for_one_that_found_nothing`.
- **Not chosen.** Starting the look again from the page. While a mailbox is down, that would spend every slot on one newsroom, which marks its source.
