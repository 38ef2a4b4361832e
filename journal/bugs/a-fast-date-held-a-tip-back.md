# A fast date held a tip back

- **Found by** a model tester of that fix.
- **How it showed.** A phone whose date was a year fast, and that had just been online, wrote a tip offline. It waited for an unlock.
- **Cause.** The [rule against old cards](a-tip-was-sealed-by-old-knowledge.md) took the device's date at its word.
- **Fix.** The phone notes how fast that date is whenever it has the network's time, keeps that in the outbox's state, and takes it off.
- **Cost.** A write of that state when the date moves by a day.
- **Test.** `a_date_that_was_as_fast_when_the_phone_was_last_online_holds_no_tip_back`.
