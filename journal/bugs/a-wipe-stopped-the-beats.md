# A wipe stopped the steady writes

- **Found by** a model tester of the clients.
- **How it showed.** An app on screen made no write after a wipe, and began again when a vault was opened. So its writes showed use.
- **Cause.** The new phone did not take over that the app was on screen.
- **Fix.** It does, with the time of the next beat.
- **Cost.** None.
- **Test.** `a_phone_on_screen_goes_on_writing_after_a_wipe`.
