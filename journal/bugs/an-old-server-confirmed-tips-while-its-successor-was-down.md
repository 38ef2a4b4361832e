# A replica's old server confirmed tips while its successor was down

- **Found by** a model tester of the last fixes to replicas.
- **How it showed.** A replica was moved with `--lost`. Its old server booted with an empty data folder while the new one was down. With the third replica down too, a tip was confirmed that one listed replica held, and one lost disk lost it.
- **Cause.** Nobody had called the old server and nothing answered at the listed address, so after four rounds it dialled out and took full part. We had allowed that for a server that can only dial out. But such a server sees just what the old one did, so neither can be believed.
- **Fix.** Until a replica knows that its listed address leads to it, it opens no slice and answers no peer or desk. It only copies. Withholding its confirmations alone would not have done: an emptied peer also took its listing for the listed replica's, and called itself ready.
- **Two changes beside it.** Only a disk that has been at the listed address dials without a call. And it goes back to waiting for a quarter of the time. Otherwise a replica that booted before its router might never be called, since its peers use the links that it dialled, and now it would confirm nothing.
- **Not chosen.** If no uncalled replica ever dialled, three behind routers could wait for each other until a desk or an exit called.
- **What failed.** We tried to count an answer at the listed address as a rival's only if the call didn't arrive here. The count of arrivals includes every caller, so a copy that listened at another replica's address never saw its rival. The guide's test caught that.
- **Tests.** `a_server_that_may_not_be_the_listed_one_helps_to_confirm_no_tip_…`, `nor_does_it_open_a_slice_…` and `an_emptied_replica_does_not_take_its_word_…` fail without the fix. The tester's case passes, as do its cases with one and three replicas behind routers.
- **Cost.** A replica that can't be called confirms nothing, and its peers can't copy from it. One behind a router answers a round or two later after a start.
