# A tab that was locking closed without asking

- **Found by** a model tester of the clients.
- **How it showed.** A source typed while the program was paused, pressed Lock and closed the tab. The browser asked nothing, and the text was gone. So was a Send that still waited for its draft.
- **Cause.** Once a page had ended, only the list of texts to hand in made it ask. That list is made after the last save has returned.
- **Fix.** It asks from the moment that it ends until that list is made. The desk has the same script.
- **Cost.** None.
- **Test.** `test_closing_a_tab_that_is_locking_asks_first_while_its_text_is_not_saved`.
