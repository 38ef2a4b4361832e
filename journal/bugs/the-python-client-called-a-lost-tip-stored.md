# The Python client called a tip stored whose first pieces were lost

- **Found by** a model tester of the clients, from a lead.
- **How it showed.** The replicas came back on empty disks during a long tip. The client said `stored`, and the desk never had it.
- **Cause.** A desk tells of a loss by a new card, and the client never compared the cards.
- **Fix.** After the last piece it fetches the keys. If the serial has changed it seals the tip again, under one stamp so that it is shown once. It fails after three times.
- **Cost.** One more fetch for each tip. A loss that the desk notices only later is still beyond this client, which keeps no outbox.
- **Test.** `test_a_tip_goes_again_after_a_new_card_and_is_shown_once`.
