# A Send that was stopped in the browser left its form shut

- **Found by** a model tester of [the fix that keeps it shut](a-long-send-opened-its-form-again.md).
- **How it showed.** A source pressed Send and then the browser's Stop. The form said for ever that it was being saved.
- **Cause.** Only the next screen opened the form again, and a page isn't told when the way there is cut.
- **Fix.** The live part already asks the program every 0.7 s, and hears whether a Send is under way. After seven answers that none is, the page goes on to the conversation if its message went, and otherwise opens the form.
- **Also weighed.** `navigateerror` would tell at once, but not every browser has it. Only opening the form would show a sent text as unsent.
- **Test.** `test_a_send_that_is_stopped_in_the_browser_leaves_no_form_shut`.
