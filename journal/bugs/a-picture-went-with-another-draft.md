# A picture went to another newsroom, with another draft

- **Found by** a model tester of the pages.
- **How it showed.** A source had drafts for two newsrooms, attached a picture to one, and sent the other. The picture went with it.
- **Cause.** There was one place for a picture for all new tips.
- **Fix.** A picture belongs to one draft, and follows the edits of the form that shows it. One with no text has a draft's id and a newsroom of its own.
- **Cost.** None.
- **Test.** `test_a_picture_goes_only_with_its_own_draft`.
