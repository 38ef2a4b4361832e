# The browser wrote a passphrase to disk

- **Found by:** a model tester of secrecy.
- **Showed as:** After Unlock was pressed while the program was stopped, Chromium's session files held the six words.
- **Cause:** A form that gets no redirect stays in the history with its fields, and only forms with a filled-in password field are left out
of those files.
- **Fix:** Every form that carries typed text has a hidden, nameless password field.
- **Tests:** `test_a_form_that_gets_no_answer_leaves_nothing_in_the_browsers_files`.
- **Cost and dead ends:** Holding the form back by script would have left browsers without scripts exposed. Only Chromium was tried.
