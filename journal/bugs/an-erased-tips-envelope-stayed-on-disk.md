# An erased tip's envelope stayed in `ledger-pools` until the next pool

- **Found by** a model tester, by reading.
- **How it showed.** A command that fetched a tip and erased it could end with the tip still in that sealed file.
- **Cause.** The file isn't written when a tip is shown, since that would date the tip. Nor was it at an erasure.
- **Fix.** An erasure has it written.
- **Test.** `an_erasure_replaces_the_file_that_held_the_tips_envelope`.
