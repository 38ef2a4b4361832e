# An erased reply still came from a former desk's table

- **Found by** a model tester of [the fix for former desks' replies](former-desks-replies-were-missed.md).
- **How it showed.** After a take-over, erasing a thread said that its reply was withdrawn, and the phone still got it.
- **Cause.** The new desk can't open the old table, and the old desk built no more.
- **Fix.** Either desk may do the erasing. The old one now builds its last table again without the reply. The new one leaves a receipt in the reply's place, and a phone that the present table serves leaves the former one alone.
- **Test.** The two in `withdrawals.rs`. The expected failure had a desk erase a reply of a thread whose key it had never had, which no real desk can. It now has the key, and failed as before.
- **Cost.** The new desk keeps an erased thread's key, sealed at the mailbox, until the inherited reply would have expired.
- **What is left.** If only the new desk erases it, a phone of 0.5.0 still reads the former table.
- **And a model tester of the fix** found that the old desk's erasure didn't reach a copy that the new desk had inherited, until that was next unlocked. We first thought that a phone would have to read both tables at every look.
- **Fix for that.** The old desk still has the root key, and every phone keeps its card current. So it signs the present card again with a mark for the reply, and phones leave a marked reply out. No phone reads or sends anything more for it.
- **Tests.** `so_it_does_while_the_heir_stays_locked`, which was an expected failure, and the three after it. `a_reply_that_a_displaced_desk_erases_…` has a whole phone, and its Python namesake has real processes.
- **What we missed at first.** A desk is also displaced when its own backup is put to use. That one's table replaces its own, which then names no reply to withdraw. It now also goes by its record of what it has posted: `a_desk_that_its_own_backup_has_displaced_…`.
- **Cost.** Each such erasure makes a new card, so phones send their unread tips again. The card shows how many replies were withdrawn, and every phone fetches 16 bytes for each.
  If the new desk signs a card in the same few seconds and is then locked, the old desk's may win, and keep the earlier key in use until the next unlock.
- **What is left of that.** Earlier releases refuse a card with over 16 entries, which is room for 30 marks. Any further reply waits for the new desk, as all do for a phone of 0.5.0. The old desk says so.

| Rejected, on paper | Why |
| --- | --- |
| Give the replicas the reply's tags to refuse, or spoil its rows | They would then know that source's reads |
| Let the new desk copy the other threads' rows into a new table | A mailbox that compared the two would see every hit |
| Seal the letters under the root key | That key alone would then open every waiting reply |
| Drop the former table | It holds other sources' replies |
| Have a phone stop reading it some time after telling the new desk its key | A desk that was slow would then lose a reply in silence |
