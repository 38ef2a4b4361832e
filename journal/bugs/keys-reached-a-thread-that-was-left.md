# Keys reached a thread that had been left, and typing ran as shortcuts

**Found by** a model reviewer of the desk's pages. After `a` or `e` on a row, every later key acted on that row,
wherever the focus went. After a click on Star in mid-reply, the next word muted the thread.

**Cause.** Those two keys tick the row to open the list's menu, and the tick stayed. A click on a tool gave that the
focus.

**Fix.** The tick goes when its menu closes. While a box has the focus, no button or picture of the thread takes it.

**Tests.** `test_a_menu_that_a_key_opened_on_one_row_draws_no_later_key_to_it` and
`test_typing_goes_on_in_its_box_after_a_click_on_a_tool`.
