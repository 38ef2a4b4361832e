# A wipe was dated by the complaints file

- **Found by** a model tester of the clients.
- **How it showed.** After a wipe, `stat -c %W complaints` gave the second of the wipe, through every later run.
- **Cause.** The file was made at a phone's first start, and again only when a complaint changed. A wipe removes it, so the start that follows is a first one.
- **Fix.** It is made anew at every start, so its birth says only when the program last started.
- **Rejected.** Filling it with noise in place, as the other lasting files are. Each save of it makes a new file, so that needs another format.
- **Test.** `test_the_birth_of_the_complaints_dates_a_wipe_only_until_the_next_start`.
- **Cost.** One more write at each start, of 90 kB on the demo's network.
