# A failed slice's verdict waited for the way back

- **Found by** the simulator, in seed 102004471.
- **How it showed.** A verdict took 14 rounds while all four seats were down.
- **Cause.** Traced on 0.5.0, the exit had given up on a mailbox, and hop 2 lost its disk before the answers passed it. The entry held the exit's signed word, but told phones that the batch was pending until the way back had missed its own limit. Witnesses give that word at once, which had hidden this.
- **Fix.** A relay that is asked for a verdict shows a failed slice as soon as it holds the exit's return.
- **Test.** `a_phone_learns_in_time_that_its_slice_failed_though_the_answers_stop_and_no_witness_runs`, and the seed.
- **Cost.** None.
