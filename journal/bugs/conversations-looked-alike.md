# Two conversations with one newsroom looked alike

- **Found by:** a model tester of the pages.
- **Showed as:** Once both were cleared, a source could write under the wrong pseudonym.
- **Cause:** A card showed only the newsroom and the last text.
- **Fix:** Cards, headings and confirmations give the number that the commands use.
- **Tests:** `test_cleared_conversations_differ_and_restoring_one_says_that_nothing_comes_again`.
- **Cost and dead ends:** None.
