# After a roll-back, a tip went to another newsroom

- **Found by** a model tester of the clients, on real programs.
- **How it showed.** A source wrote to a newsroom that had just joined. Every server was put back to before that, and another newsroom joined. At the next unlock the phone sealed the unread tip to that one, whose desk showed it.
- **Cause.** A conversation knew its newsroom only by its mailbox's number, which the new history gave out again. The phone took the other root key for a replaced one. It came with this release's following of roll-backs, though 0.5.0 can do the same once the new history has passed the old one's epoch.
- **Fix.** A conversation with a newsroom that is not in the genesis keeps that one's name and root key, and follows a change of either. A listing that shares neither ends it: nothing more is sealed or read, and the source is told to write afresh.
- **What we didn't choose.** A directory marks a replaced root key, but doesn't say whose. Trusting that mark would leak as soon as the stranger replaced its own key, which the test covers. Listing each newsroom's first key would be exact, but changes the released directory.
- **Earlier vaults** have only the root key, as the tester saw on reading the fix. There, another key counts as a stranger's unless the directory marks it as a replacement. So a key that was replaced under rules 4, since the last unlock, ends such a conversation too.
- **The page's form** posted the number alone, as a second tester showed, so a tip that was being typed while the phone caught up went to the stranger. A choice now carries a print of the name that was shown, and a mismatch keeps the text and asks again.
- **Cost.** Such a newsroom ends a conversation if it changes both its name and its root key between two unlocks. The vault keeps about 40 bytes more for each such conversation.
- **What is left.** A restore phrase has only the number. A conversation that is restored after such a roll-back shows the other newsroom's name, and has no text to send again. A saved draft has only the number too, and opens with the other newsroom named as its choice: `nor_does_a_saved_draft_pass_to_that_newsroom` is expected to fail. An app that calls `send` with a number must take it from a fresh list.
- **Tests.** `no_tip_goes_to_the_newsroom_that_gets_its_own_ones_number_…`, which fails without the fix, its twin, and `a_vault_of_the_fifth_release_tells_…`. The form has `test_no_tip_goes_to_a_newsroom_that_has_taken_…`.
