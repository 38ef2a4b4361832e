# Keys that waited for a page reached another box

- **Found by** a model tester of the pages, twice, in the change that made a page act only on what was seen.
- **How it showed.** On a slow link, words typed in the notes went into the reply, and on to the source, if the reply box was clicked before the page came. If another thread was clicked, they ran as shortcuts and lifted a hold.
- **Cause.** Keys were held in order, but a click moved the focus at once, and so did fading the open thread. The keys then went to whatever had the focus at the end.
- **Fix.** While anything is held, a press moves the focus only in its turn. A tick waits too: we found by reading that one made during a load was dropped, and the next shortcut reached the open thread. If the next page has no such box, what followed the press is dropped, and the page says so.
- **What failed.** Our first fix took the focus out of the box at any other press. A tester of the fix pressed Send again, or a scrollbar, and the rest of the sentence lifted a hold. Such a press now leaves the focus alone.
- **Tests.** `test_typing_goes_on_in_its_box_though_send_…`, `test_keys_stay_in_their_box_…`, `test_keys_stay_in_their_thread_…` and `test_a_tick_that_is_made_while_a_page_loads_…`.
- **Cost.** A box that is clicked while keys wait gets its cursor at the end.
