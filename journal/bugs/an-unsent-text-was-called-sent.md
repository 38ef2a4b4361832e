# The source's page took another message for the one in its box

- **Found by** a model tester of the pages, twice.
- **How it showed.** A draft that one tab had sent to a newsroom was called "sent already" when another tab sent it to a second newsroom. And Send did nothing for "Yes", if another tab had replaced that draft and any older message held the word.
- **Cause.** The guard against sending twice compared the text with every message, whatever its newsroom or age.
- **Fix.** It looks only at messages that were sent after the screen was shown, to the chosen newsroom. A draft that has gone to one newsroom may go to another.
- **Tests.** `test_a_text_that_one_newsroom_has_is_not_called_sent_to_another` and `test_an_earlier_message_does_not_stand_for_a_draft_that_another_tab_replaced`.
