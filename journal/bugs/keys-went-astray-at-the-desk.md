# Keys went astray at the desk

- **Found by:** a model tester of the pages.
- **Showed as:** Pasting and arrows were dropped while a page loaded. Backspace turned shortcuts on again in mid-sentence. Enter on a tick
box starred. Assign and Export ignored the ticks, Cancel dropped them, and a hidden list took keys.
- **Cause:** Each was a case that the script had left to the browser, or a menu that only an open thread had.
- **Fix:** Editing keys and pastes are held too. Only a pause, Tab or Escape ends a sentence. The list has both menus, and takes keys only
while it is shown.
- **Tests:** `test_desk_keys.py` and `test_cancel_keeps_the_ticks`.
- **Cost and dead ends:** None.
