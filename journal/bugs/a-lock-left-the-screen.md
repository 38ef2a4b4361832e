# A lock left text on the screen, or lost it

- **Found by:** a model tester of the pages.
- **Showed as:** Lock did nothing while the program was stopped, or while the desk was sending. A refused draft held off the idle lock for
ever. A last save that failed at a lock was wiped, and later keys ran as shortcuts.
- **Cause:** Lock was a form like any other, and was held back or dropped. Retries of a draft counted as use. The last save was tried once.
- **Fix:** Lock covers and empties the page first, then hands in drafts and ends the session, trying until the program answers. Saving a
draft is not use. A page keeps the idle limit itself when the program hangs, and takes no keys once it has ended.
- **Tests:** Those with `lock` in their names in `test_desk_presses.py` and `test_source_tabs.py`, and
`test_an_idle_page_empties_though_the_program_hangs`.
- **Cost and dead ends:** Unsaved text waits in the tab's memory for one more idle limit, unless the page had already warned that it was
cut off.
