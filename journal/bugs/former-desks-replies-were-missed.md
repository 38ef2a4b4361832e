# Replies that a former desk had posted were lost, or missed without a word

- **Found by** model testers of the mailbox and of upgrades.
- **How it showed.** After a take-over, `source read` exited 0 without a posted reply: (1) if the tip had been written offline, (2) if the reply was posted on 0.4.0, (3) about half the time after a second take-over, and (4) on a phone that was restored from its phrase.
- **Cause.** (1) The conversation had never met a desk, so it counted as begun after the take-over. (2) Old letters were opened only for the first table, before the new desk had the thread's key. (3) A tag picks one of the former tables blindly, and a miss in any counted. (4) The old table has no tags for a new series. From reading: a ninth desk's table pushed out the first's.
- **Fix.** (1) The conversation learns its former desk from its tips. For the rest, the new desk inherits. It keeps former tables and old letters at hand, and files a thread's as its own once it has that key. A phone that can't count on the one former table sends an empty tip, and its looks wait for the desk. The bound on editions is now for each desk.
- **Test.** The tests of take-overs in the source's `online/tables.rs`, `a_former_desks_replies_come_through_the_upgrade_…`, and `a_reply_outlasts_more_take_overs_…`.
- **Cost.** For up to 35 days after a take-over, each unlock fetches 16 MiB more. In those four cases `read` exits 1 until the new desk has been open.
- **Not chosen.** A phone could try dates until it had hit every former table. But a new table has only seven usable dates, none may be used twice, and the vault would need a chain for each table.
- **Exposure.** The empty tip gives the thread's key to whoever took over. A holder of the root key could already draw one, by posting a table without that thread.
- **The same mistake elsewhere,** from a model tester of the clients. An empty tip that the replicas had lost still counted as having arrived. Its wait now begins again with a new card: `a_restored_phone_whose_hidden_tip_was_lost_still_waits_for_the_desk`.
- **What the fix broke.** An unread tip waited for the look to end, and the look for the new desk. CI showed that, and such a look now holds no tip up.
- **And a model tester of the fix** found that a reply which its desk erased, after taking the newsroom back, still came from the table of the desk that had inherited it. A phone now reads no former table after a second take-over, unless the present desk is of 0.5.0: `a_reply_that_is_erased_after_a_second_take_over_…`. A phone of 0.5.0 can still get it there, since no row of a table can be changed without spoiling other threads'.
