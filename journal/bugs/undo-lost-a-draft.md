# Undoing a deletion lost the draft

- **Found by** a model tester of the pages.
- **How it showed.** A saved draft was deleted and brought back with Ctrl-Z. The desk answered that it was kept, kept nothing, and the box emptied two seconds later.
- **Cause.** A page whose text was as it began counted as one that only shows another's draft.
- **Fix.** The page's script says when it has been typed in, and the live refresh leaves such a box alone.
- **Test.** `test_a_draft_that_is_deleted_and_brought_back_is_kept`.
- **Wrong guess.** Asking whether the drafts that it showed still exist would let an idle tab bring back one that another tab had deleted.
