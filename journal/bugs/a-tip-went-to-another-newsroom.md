# After a roll-back, a tip went to another newsroom

- **Found by** a model tester of the clients, on real programs.
- **How it showed.** A source wrote to a newsroom that had just joined. Every server was put back to before that, and another newsroom joined. At the next unlock the phone sealed the unread tip to that one, whose desk showed it.
- **Cause.** A conversation knew its newsroom only by its mailbox's number, which the new history gave out again. The phone took the other root key for a replaced one. It came with this release's following of roll-backs, though 0.5.0 can do the same once the new history has passed the old one's epoch.
- **Fix.** A conversation with a newsroom that is not in the genesis keeps that one's name and root key, and follows a change of either. A listing that shares neither ends it: nothing more is sealed or read, and the source is told to write afresh.
- **What we didn't choose.** A directory marks a replaced root key, but doesn't say whose. Trusting that mark would leak as soon as the stranger replaced its own key, which the test covers. Listing each newsroom's first key would be exact, but changes the released directory.
- **Earlier vaults** have only the root key, as the tester saw on reading the fix. At first another key counted as a stranger's unless the directory marked it as a replacement, which still leaked to a stranger that had replaced its own. So an upgraded phone now notes the names and root keys in the directory that it finds on its disk, before it goes online, and its vault is bound to those. At first every phone made that file at its second start, whose birth a fourth tester used to date a tip or a wipe: `no_later_start_or_wipe_makes_a_note_…`. The mark decides only for what the earlier release had already seen.
- **The page's form** posted the number alone, as a second tester showed, so a tip that was being typed while the phone caught up went to the stranger. A choice now carries a print of the name that was shown, and a mismatch keeps the text and asks again. A bare number was still taken, so the tester's script went on failing. It now counts only for a founder.
- **Drafts** had only the number too. Each now keeps the same print, in the vault, while sealed behind a lock, and where the page holds a refused text or a picture. One that no longer matches comes back with no newsroom. A send checks again after its proof of work, which no test shows.
- **What failed.** With a print of the name alone, a plain renaming made an open form refuse its Send, as a third tester showed. A choice now has the root key too, and outlasts a change of either: `a_choice_outlasts_a_new_name_or_a_new_root_…`.
- **Cost.** Such a newsroom ends a conversation if it changes both its name and its root key between two unlocks, or between the upgrade and the first. The vault keeps about 40 bytes more for each such conversation, and 28 for each such draft.
- **What is left.** A restore phrase has only the number. A conversation that is restored after such a roll-back shows the other newsroom's name, and has no text to send again. A phone of 0.5.0 that met the stranger while locked has lost the old name with the old directory. If that stranger has replaced its root key, the disk is that of an honest succession. An app that calls `send` with a number must take it from a fresh list.
- **Tests.** `no_tip_goes_to_the_newsroom_that_gets_its_own_ones_number_…`, `a_vault_of_the_fifth_release_tells_…`, `nor_does_a_saved_draft_pass_…`, `nor_does_a_draft_that_came_while_…` and `a_form_may_give_a_bare_number_…` each fail without their fix. The form also has `test_no_tip_goes_to_a_newsroom_that_has_taken_…`. Both testers' scripts pass on real programs.
