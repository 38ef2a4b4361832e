# A new tip's list of newsrooms never changed

- **Found by** a model that was looking for loosened tests. The browser tests reloaded the page until the list was right.
- **How it showed.** A screen that was opened just after the phone started called a newsroom "not reachable yet" for as long as it stayed open.
- **Cause.** The list is part of the form, which the live part of the screen must not replace.
- **Fix.** The live part carries the choices, and the script renews the list in place. The tests reload only a page without scripts.
- **Cost.** None.
- **Test.** `test_a_newsroom_that_is_reached_later_can_be_chosen_without_a_reload`.
