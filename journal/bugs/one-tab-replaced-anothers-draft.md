# One tab replaced the draft of another, which still said that it was kept

- **Found by:** a model tester of the pages.
- **Showed as:** A reload of the first tab lost its text, at the desk and on the phone.
- **Cause:** A tab replaces the draft that it was shown, and the tab that typed it never learned so.
- **Fix:** A page asks whether its text is still kept: when another tab saves, when it gets the focus, and every ten seconds. If not, it
warns, asks before leaving, and hands the text in at a lock.
- **Tests:** `test_a_tab_warns_when_another_has_replaced_its_draft_and_can_keep_it_again` and
`test_a_tab_warns_when_another_has_sent_half_its_draft_and_keeps_it_at_a_lock`.
- **Cost and dead ends:** Saving the old text again unasked was rejected, since every edit in a second tab would then leave a stale copy in
the box. A page without scripts cannot warn, but each of its buttons keeps its text.
