# A choked line ended a phone's traces

- **Found by** the full siege on separate machines, where 2,483 accepted packets had no verdict. One host of phones had been all but cut off for minutes.
- **Cause.** A trace asked again only if a server had said that it was busy. When every trail timed out, it took the batch's verdict, which says only that the batch came back.
- **Guessed wrongly.** That servers forget an epoch after a number of documents. They keep its directory for as long as its lists, or 15 terms.
- **Fix.** A pass in which no server responds is made again too, after the same growing pauses.
- **Not shown.** The siege kept no record of single traces, so we only know that this loses packets in the same way in the simulator.
- **Test.** `phones_that_lose_their_line_for_many_epochs_still_learn_what_became_of_their_packets`.
