# Answers were let go before the reminder for them came

- **Found by** the simulator, in seed 9401277.
- **How it showed.** A line was cut for under half a round. Its link was named, and only after 12 to 16 rounds.
- **Cause.** A relay kept its answers for one round after its return, "since the hop before could have asked by now". That hop's reminders are spaced by the batch's transit, so the first came after nearly three. It then waited out all its patience for answers that no longer existed.
- **Fix.** The short hold is gone. Answers are always kept for six rounds.
- **Test.** `answers_that_are_lost_three_times_are_sent_again_though_later_batches_have_come`, and the seed.
- **Cost.** Memory. When the short hold came in, it saved about 40 MiB at 8,000 packets a batch.
- **Guessed wrongly.** We had taken the answers to be coming in dribs, and the seed to show a limit of the timers. A list of the batch's messages showed that nothing was moving.
