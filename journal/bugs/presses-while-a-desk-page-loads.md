# Three presses went wrong while a desk's page was loading

All were found by a model tester of the clients, on a slow link. The first and the last came from an earlier fix, which kept the focus in its box at any press.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A click outside the reply box was dropped, so `n` and a staff note were typed into it and sent | The press was prevented, and never done later | It leaves the box in its turn | `test_a_click_outside_the_box_…` |
| A name that was typed under Assign ran as shortcuts, and lifted a hold | The menu opened on the page that was going | It opens in its turn | `test_a_menu_that_is_opened_…` |
| A second click on Send said that nothing was done, though the reply had gone | The next page had no button with that text | With an empty box it is a repeat, and is dropped | `test_a_reply_that_has_gone_…` |

They cost nothing.
