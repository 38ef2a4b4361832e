# A click on one thread acted on the next

- **Found by:** a model tester of the pages.
- **Showed as:** On a slow link, Send on a thread that was being left sent the half-typed draft of the next one to its source.
- **Cause:** A press during a page turn was replayed by the id of its button. The focus was restored by id too, into the box of another
source.
- **Fix:** A thread that is being left is inert, and fades. A held press acts only on a button that means the same: form, threads, verb and
texts. Keys that were held for a page that never came are dropped.
- **Tests:** `test_nothing_that_is_pressed_on_a_thread_that_is_going_reaches_the_next`, and its twin
`test_a_press_during_another_on_the_same_thread_follows_it`.
- **Cost and dead ends:** None.
