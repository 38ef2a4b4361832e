# "Keep both" cut a number in two

- **Found by** a model tester of the pages.
- **How it showed.** Two people carried on notes that ended in "50". The one who wrote "500,000" was left with a line that read "0,000".
- **Cause.** The earlier notes were kept once, and cut off the second text even inside a word.
- **Fix.** They are cut off only where both texts have a break. Otherwise both lines stay whole.
- **Test.** `test_keeping_both_notes_cuts_no_word_in_two`.
