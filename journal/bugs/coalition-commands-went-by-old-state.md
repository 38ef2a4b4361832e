# Three of the coalition's commands went by old state

**Found by** model testers, from reading the code.

**How it showed.** `invite` and `endorse` counted a replaced key's signature. `export` could write an older directory over a newer one. A `meet` that was restarted after the founding never ended.

**Cause.** The first two never compared what they had with the newest that was at hand. The meeting kept in memory which servers had left, and each says so only once.

**Fix.** A folder whose key holds no seat signs nothing. `export` refuses to go back. The meeting keeps a file for each server that has left. The wait for slow witnesses also goes by the newest known number of seats, which has no test.

**Test.** `the_last_founder_to_move_finds_the_others_and_its_old_key_signs_nothing`, `a_meeting_outlasts_restarts_admits_no_stranger_and_leaves_each_root_key_offline`.
