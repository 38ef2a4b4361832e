# A tip that had waited half a year was shown twice, or failed unsent

- **Found by** the model whose [fix for old dates](a-tip-was-sealed-by-old-knowledge.md) brought the duplicate in. A model tester of the first fix found the failure.
- **How it showed.** A phone was copied while an offline tip was queued. The tip arrived. Half a year later the copy was put back, and the desk showed it again. After the first fix, any tip that had waited 165 days failed unsent, as did one whose device's date jumped so far. One that was written online failed after a sleep of 35 days, or showed as In doubt if it had just left.
- **Cause.** A phone that slept and a copy that is put back have the same disk and clock. Only the desk can tell them apart, and it forgot a tip after 36 eras.
- **Fix.** The marks of shown and erased tips last, in the ledger and in notes. The desk knows from which era it has them all. A phone seals an old tip under the present era, and says how long it has waited. The desk calls it new if its memory covers that time, and otherwise recovered. Sleep alone ends no tip that isn't stored.
- **Old desks.** One of 0.5.0 would drop such a tip unread. So a phone sends it only to a card with an annex. That rides in the card's unused list of desks, which every release passes on. Replicas admit those entries as keys, so it starts with a digest: a mostly empty one might be a weak key.
- **What failed.** The first fix dated each tip by its writing, and traded the duplicate for a loss. Sparing every unstored tip had a phone that stayed open try a dead mailbox for ever, and stay busy at a lapsed card. Two existing tests caught that.
- **Also weighed.** Keeping every mark for ever would let one flood make all later notes 16 MiB. It would also keep the marks of a thread's phones, which a restore phrase can be matched with.
- **Cost.** Up to 32,768 old marks, which with the hourly test tips is about three years. They show how many tips a year brought. A tip that was erased, and whose mark is gone, returns as recovered if a copy of its phone sends it. An upgraded desk signs its first annex within 30 days.
- **Tests.** `a_tip_arrives_though_the_date_had_stood_still_…`, the two after it, the copies before it, and those of `post::late`.
