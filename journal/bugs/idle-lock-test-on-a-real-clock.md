# The idle lock was tested on a real clock

- **Found by:** CI, which refused a whole submission.
- **Showed as:** A draft that was only a prefix of what had been typed, now and then.
- **Cause:** The limit was four real seconds, so one stall of the browser or the desk ended the session in mid-sentence. In the product,
the time that a page took to arrive counted as idle.
- **Fix:** The tests move the calendar of the program with libfaketime, and only once it has heard of the last key. A page now reports its
arrival as use. Other browser tests hold answers back, stamp their keys or freeze the mailbox, where they had relied on delays.
- **Tests:** `test_typing_holds_off_the_idle_lock_which_then_keeps_the_draft`, for both pages. The steady clock has
`a_session_lapses_on_either_clock`.
- **Cost and dead ends:** The tests need libfaketime. A session is not held open for as long as a request lasts: one that spanned a sleep
would undo the lock.
