# A change of network ended a background run

- **Found by** a model tester of the clients.
- **How it showed.** `network_changed(true)` made 8 of 8 calls of `run_for` return at once.
- **Cause.** It set "no network" in a job of its own, and the poll before the next job ended every run.
- **Fix.** The driver forgets the old network, and one job then moves the phone to the new one.
- **Cost.** None.
- **Test.** `a_run_goes_on_over_a_new_network_and_ends_with_none`.
