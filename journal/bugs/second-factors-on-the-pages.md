# Four slips with second factors on the pages

**Found by** a model reviewer of the desk's pages. A session that a new factor had ended worked again once that was
removed. Recovery codes were shown at every visit until they were acknowledged. A double click on Unlock spent the code
and signed nobody in. An open session could turn its factor off with only the passphrase.

**Causes.** A login with no factor matched any time at which its member had none. The codes were part of the session's
state. The browser drops the answer to the first click, which has the cookie.

**Fix.** A login carries a count of its member's removed factors. The count is not stored, since no session outlasts a
lock. The codes are a notice, which one page shows. The lock screen's form has a number, and the same form with the
right passphrase gets the same session again. Replacing, removing or resetting a factor takes a new code.

**Tests.** Three in `test_desk_factors.py`, and `a_sign_in_that_comes_again_gets_its_session_only_with_the_passphrase`.

**Cost.** Whoever reloads before writing the codes down has to set the factor up again.

**A wrong first try** asked a code even of a session that had spent the last recovery code. A model tester showed that a
lost app could then never be replaced: `test_whoever_signs_in_with_the_last_recovery_code_can_change_the_factor`.
