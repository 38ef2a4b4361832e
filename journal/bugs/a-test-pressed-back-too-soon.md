# A test of drafts pressed Back too soon

- **Found by** a run of CI on a busy machine.
- **How it showed.** `test_no_button_of_a_conversation_loses_a_draft` waited in vain for the list of conversations.
- **Cause.** A press waits while a draft is being saved, and nothing that is pressed meanwhile takes its place. The test pressed Back in that moment, so only its earlier press counted. No text was lost.
- **Fix.** It waits for the first press's page. Its assertions are unchanged.
- **The same elsewhere.** We ran every browser test with each answer to a draft held back for half a second.
