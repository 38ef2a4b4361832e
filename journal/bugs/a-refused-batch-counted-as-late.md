# The checker called a refused batch's delivery late

- **Found by** the simulator, in seed 13004555.
- **How it showed.** A replica signed for a slice after ten rounds, and the checker found no notice about that batch.
- **Cause.** The test was wrong. The exit had restarted and signed a refusal in the batch's second round, which names its link as a notice does. The checker looked only for notices.
- **Fix.** It counts both.
- **Test.** The seed.
