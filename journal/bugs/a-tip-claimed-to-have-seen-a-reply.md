# A tip claimed to have seen a reply that its writer had not

- **Found by** a model tester of the clients.
- **How it showed.** The desk showed "May we print your name?" as seen, with "Yes, you may." unmarked below it. In one run that tip was older than the question, and had been sent again after a loss. In another, `source reply` had fetched the question and never shown it.
- **Cause.** Each sealing named every reply that the phone had fetched by then.
- **Fix.** A tip names the replies that had been marked as seen when it was written, and the vault keeps that list for every later sealing. The contents' version is now 6. An unread tip from version 5 names none when it goes again, which at worst marks it as written blind.
- **Cost.** Four bytes of the vault for each reply that an unread tip names. An app that never calls `mark_seen` has all its follow-ups marked. So is one that is written with over 64 replies unseen.
- **Test.** `a_tip_names_no_reply_that_was_fetched_and_never_shown` and `a_tip_that_is_sealed_again_names_the_replies_that_it_was_written_after`.
