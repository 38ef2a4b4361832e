# Closing a profile hung a browser test

- **Found by** CI, twice. The first time we only gave each file of tests a time limit, which turned the hang into a failure and left its cause.
- **How it showed.** `test_desk_team.py` passed two tests, and then printed nothing for 15 minutes.
- **Wrong guesses.** A desk that ignores SIGTERM, a deadlock between a command and the pages, and the frame that refreshes itself on a page without scripts. That frame hung none of 286 closes.
- **Cause.** Chromium can drop the order to close a tab whose navigation is just committing, and Playwright then waits for good. A profile closes its tabs in the same way.
  The second test ends by turning off a second factor, so its other page goes to the lock screen within two seconds, while the test closes its profile.
  With a page that keeps reloading, six runs of six hung in `context.close()`, after 0 to 30 closes. CI's run left no trace, so that it hung there is an inference from where it stopped.
- **Fix.** Each page that a test visits has a browser of its own, and tests end only whole browsers, which Playwright kills if they don't exit. None of 360 such closes took over 0.6 s.
- **Test.** `test_a_page_closes_though_it_keeps_reloading`. If it closes profiles, it hangs in about one run of three.
- **Cost.** One start of Chromium for each visit. The product is unchanged.
