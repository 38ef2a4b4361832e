# A key overtook a test's hold on the answers

- **Found by** a run of CI on a busy machine.
- **How it showed.** `test_keys_stay_in_their_thread_…` waited in vain for the answer that it meant to hold back.
- **Wrong guesses.** A desk that hangs, and a refresh that empties the reply box. About 270 repeats of the test under load all passed, as did 330 presses on a bare page.
- **Cause.** Chromium confirms that it will hold requests before the page's process knows. If that process is busy, it takes a key first, and the request leaves unheld.
  On a bare page that was kept busy for 0.4 s, 44 of 44 requests slipped by. The failed run left no trace, so that it failed this way is an inference from the same symptom.
- **Fix.** `slow_answers` waits for one turn of the page. Then none of 41 slipped by. A new test presses on a busy desk, and fails without the fix.
- **Since then** a browser test that fails prints each request and answer with its time, so the next such failure needs no inference.
