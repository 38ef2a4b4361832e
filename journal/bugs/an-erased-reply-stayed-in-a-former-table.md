# An erased reply still came from a former desk's table

- **Found by** a model tester of [the fix for former desks' replies](former-desks-replies-were-missed.md).
- **How it showed.** After a take-over, erasing a thread said that its reply was withdrawn, and the phone still got it.
- **Cause.** The new desk can't open the old table, and the old desk built no more.
- **Fix.** Either desk may do the erasing. The old one now builds its last table again without the reply. The new one leaves a receipt in the reply's place, and a phone that the present table serves leaves the former one alone.
- **Test.** The two in `withdrawals.rs`. The expected failure had a desk erase a reply of a thread whose key it had never had, which no real desk can. It now has the key, and failed as before.
- **Cost.** The new desk keeps an erased thread's key, sealed at the mailbox, until the inherited reply would have expired.
- **What is left.** If only the new desk erases it, a phone of 0.5.0 still reads the former table.
- **And a model tester of the fix** found that the old desk's erasure doesn't reach a copy that the new desk has inherited, until that is next unlocked. The old desk now says so. We tried no fix, since a phone would have to read both tables at every look again. The expected failure is `so_it_does_while_the_heir_stays_locked`.

| Rejected, on paper | Why |
| --- | --- |
| Give the replicas the reply's tags to refuse, or spoil its rows | They would then know that source's reads |
| Let the new desk copy the other threads' rows into a new table | A mailbox that compared the two would see every hit |
| Seal the letters under the root key | That key alone would then open every waiting reply |
| Drop the former table | It holds other sources' replies |
| Have a phone stop reading it some time after telling the new desk its key | A desk that was slow would then lose a reply in silence |
