# A draft for a closed newsroom went to another

- **Found by** a model tester of the clients.
- **How it showed.** A source kept a draft for a newsroom that then closed. It opened with another newsroom selected, and Send delivered it there.
- **Cause.** No option was marked as selected, and a browser then takes the first that is enabled.
- **Fix.** The prompt is selected unless the draft's newsroom is listed, so the source must choose again.
- **Test.** `a_draft_whose_newsroom_is_no_longer_listed_opens_with_none_chosen`.
