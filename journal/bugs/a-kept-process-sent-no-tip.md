# A process that was kept between background runs sent no tip

- **Found by** a model tester of the clients.
- **How it showed.** An app kept its `Source`, as the Android sample does, and called `run_for` now and then. 59 packets were answered, and 0 of 8 tips arrived. A look that began just after a sleep asked under dates that had passed.
- **Cause.** After four silent slots the phone doubts its cards, and no piece leaves until a status bears them out. A new process gets one from its first survey. A kept one still trusted its clock and made none, so the status came from the door of its only slot, which by then held cover. Off the network nothing aged the view at all, so an unlock used the round in which the phone had gone to sleep.
- **Fix.** The first poll after a sleep gives up the clock, and so surveys as a start does. It counts the wait for the slot, or runs about four minutes apart would still lose theirs. Work on the mail first brings the round and the doubt up to date.
- **Also weighed.** Merely wanting a survey would wait out the rest between surveys, which grows to 17 minutes. Surveying at every doubt would add to the load of an outage.
- **Cost.** Seven short calls at each waking, which a new process already made. Every phone makes them, with or without a tip.
- **Test.** `runs_of_a_process_that_is_kept_send_a_tip_however_long_it_sleeps_between_them` and `a_look_that_begins_before_a_sleeping_phone_is_back_on_the_network_finds_the_reply`.
