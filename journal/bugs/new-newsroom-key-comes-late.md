# A running phone couldn't write to a new newsroom for hours

**Found by** a model tester of the pages.

**How it showed.** If the desk started some minutes after its admission, the page said to try again shortly until the phone was restarted.

**Cause.** The eight unprompted fetches counted as false alarms, so the next took 768 statuses in a row.

**Fix.** Only a fetch that statuses prompted counts.

**Test.** `a_phone_that_has_long_lacked_a_newsrooms_key_gets_it_soon_after_its_desk_starts`.
