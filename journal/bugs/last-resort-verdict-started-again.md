# The verdict of last resort waited again whenever its batch moved

- **Found by** the simulator, in seed 9920937.
- **How it showed.** An entry and two later hops were paused. The verdict came after 24 rounds.
- **Cause.** The later hops woke and showed their returns, and the witnesses' eight rounds of asking began again. That is right before a report of silence, but they had been asking the entry all along.
- **Fix.** The eight rounds before "the entry gave no account" count from the start of the case.
- **Test.** The seed, kept as a scenario.
- **Cost.** None.
