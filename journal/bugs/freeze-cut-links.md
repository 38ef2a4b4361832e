# A freeze of every server cut a link in each cascade

- **Found by** a model tester of the core.
- **How it showed.** After all servers had been stopped together for 15 rounds, each second hop filed a notice for the round in which that began.
- **Cause.** The entry called the round off, but a placard over ten rounds old is dropped, and the second hop's wait had no such end.
- **Fix.** The wait for a batch that was only promised ends when no placard could end it any more. One for a batch whose receipt has been shown goes on.
- **Test.** `a_freeze_of_every_server_between_two_batches_costs_no_link`.
- **Cost.** None. A batch that is between two hops in a long freeze is still too late, and its verdict names that link.
