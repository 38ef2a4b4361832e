# One copy of the outbox proved a tip

- **Found by** a model tester of the clients.
- **How it showed.** If the app was left during Send, the counts of tips in the outbox's two states differed by one, on 8 of 8 sources' phones and on no reader's.
- **Cause.** Two states lay side by side, so one copy was really two. The count was only the plainest sign. They also showed an envelope put ahead of others. One state alone showed a spent tag on an untried piece while a read waited to be written, a gap while a picture did, and a blank that was opened behind a tip.
- **Fix.** States are sealed under a key in the same file. On screen each gets a new key, whose one write opens it and shuts the old. A place's old tag stays live until it leaves. The stock of blanks wanders, the list of drops starts full of random ones, and a blank counts as begun from its first try.
- **Also weighed.** Writing both states alike leaves the instant between the two. Readers can't feign a tip's arrival, since a locked phone doesn't know which envelopes it may pass over. A first version gave a new key to the write that mends a damaged page. A cut before that key then revived spent tags, which `no_tag_leaves_twice_…` caught.
- **Cost.** One more write and sync on each beat: 676 KB a minute on screen, where it was under 610. On screen there is no older state to fall back on, so a tip whose state is damaged then waits for an unlock.
- **Test.** `no_copy_of_a_sources_outbox_shows_anything_that_no_readers_does`, which looks after every single write.
