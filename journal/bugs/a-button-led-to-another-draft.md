# A button led back to another draft

- **Found by** a model tester of the clients.
- **How it showed.** A source opened the older of two drafts and pressed Send, which was refused. The box then held the newer draft, and a second press would have sent that.
- **Cause.** The answer led to the screen's newest draft, on the belief that a press always saves its own. An unchanged draft is not saved again.
- **Fix.** The answer names its draft. That holds for every button that comes back to the same screen.
- **Cost.** None.
- **Test.** `test_a_button_leads_back_to_its_own_draft_though_another_is_newer`.
