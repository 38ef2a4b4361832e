# Changes that `submit` had confirmed were dropped

**Found by** a model tester of the coalition's tools.

**How it showed.** Two newsrooms of one name were both promised the next document, and one vanished. So did a 512th, and by the code a `close` beside a new root key. A seat could also move onto another's address, and was then said to answer.

**Cause.** A witness looked for a clash only on the same subject, while the builder also drops changes for names and room. Only `amend` looked at addresses.

**Fix.** A witness tries each new change out beside those that wait, with the builder's own steps, and refuses it if one would be dropped. Changes that answer a theft may still undo what waits. `submit` and the witnesses refuse another seat's address, and new keys where the other seats can never make a quorum. `show` names a shared address, and counts its witness once.

**Options.** The builder is unchanged, since seats of 0.5.0 must make the same documents. A lying seat's report is [left out instead](one-report-got-a-change-past-the-judge.md).

**Test.** Those from `a_second_newsroom_of_one_name_is_refused_whichever_key_is_lower` on, in `waiting.rs`, and the seeded ones in `sequences.rs`.
