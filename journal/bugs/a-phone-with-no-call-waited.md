# A phone with no call left waited for an answer

- **Found by** the simulator, in seeds 13000089, 13001205 and 13004618.
- **How it showed.** A phone's doors died as its batch came back. In two seeds its slice had failed, and the trace said so after the tenth round. In the other, all five relays lost their disks over the next six rounds, and nothing could show that its packet had been delivered.
- **Cause.** With its three calls spent, the phone still waited until round 8¼ to ask a witness, and then 1¼ more for an answer that had no way to come.
- **Fix.** The answer is overdue as soon as no call is left, and such a phone waits for none.
- **Test.** `a_phone_whose_three_doors_have_all_hung_up_asks_a_witness_at_once`, and the seeds.
- **Cost.** Such a phone may ask about a batch that is still under way, once a round.
- **Left.** If all five copies of the lists are lost before anyone asks, only the batch has a verdict, and that says that it came back.
