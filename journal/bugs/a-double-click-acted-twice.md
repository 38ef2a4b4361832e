# The second half of a double click landed on the next page

- **Found by:** a model tester of the pages.
- **Showed as:** It chose between two colleagues' notes, lifted a new hold, or sent the draft of another tab.
- **Cause:** The first click brought a page in less time than the two clicks took.
- **Fix:** A second click in the same place is dropped if the first began a turn. Without scripts, buttons take no click for half a second.
Send is refused while the box holds a draft that came with a page that nobody has touched.
- **Tests:** `test_a_double_click_holds_a_thread_and_makes_no_choice_between_notes` and
`test_sending_twice_over_does_not_send_another_tabs_draft`.
- **Cost and dead ends:** The half second without scripts, which no test shows.
