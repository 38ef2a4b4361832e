# No event told of a reply that was found while locked

- **Found by** a model tester of the library.
- **How it showed.** A look went on after a lock and found a reply. The next unlock brought `ThreadChanged`, and never `ReplyArrived`.
- **Cause.** The event came from comparing two counts of replies, and a lock forgets the first.
- **Fix.** With no earlier count, the event comes if any reply is unseen.
- **Also weighed.** Keeping the counts would leave them in a locked phone's memory, and miss a restart.
- **Cost.** The event comes again at each unlock until the app calls `mark_seen`.
- **Test.** `test_an_unlock_tells_of_a_reply_that_came_while_no_event_could`.
