# Lock or Back dropped a Send that had just been pressed

- **Found by** a model tester of the clients, in plain use.
- **How it showed.** A source pressed Send and then Lock, while the page was still saving the draft. The tip stayed a draft, with no word.
- **Cause.** A form waits for the draft's save, and is then pressed again by the script. A lock had removed it by then, and a link that was pressed later replaced its request.
- **Fix.** Nothing takes a waiting form's place, and a lock posts it before it ends the session.
- **Test.** `test_a_send_that_waits_for_its_draft_goes_whatever_is_pressed_next`.
- **Cost.** A Back in that moment is ignored, so the source sees the conversation.
