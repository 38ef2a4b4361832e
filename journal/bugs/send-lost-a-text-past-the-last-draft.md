# Send lost a text that could be no draft

- **Found by** a model tester of the clients, by reading. The test then showed it on the real program.
- **How it showed.** With 64 drafts, the page said to send or copy a new text. Send then answered that it was neither sent nor kept, and it was gone.
- **Cause.** Every press first keeps its text as a draft, and gave up if it couldn't.
- **Fix.** Send goes on. Other presses still lose such a text, after the page's warning. Without scripts, so does a Send that is refused, and the page can only say so afterwards.
- **Test.** `test_a_text_that_can_be_no_draft_is_sent_all_the_same`. For the rest no fix was tried, and `test_and_is_shown_again_after_another_press` is expected to fail.
