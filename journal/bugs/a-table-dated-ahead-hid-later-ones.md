# A phone took sound tables for stale ones

- **Found by** model testers of the mailbox and of the clients.
- **How it showed.** (1) Replicas started on fast clocks while no witness answered. A phone that read that table then got no later reply. (2) Once the desk's table had expired, `read` said that packets weren't getting through. (3) After an erasure it said that the desk had yet to learn of the phone.
- **Cause.** (1, 2) The phone kept the round of the last table in which a slip had opened, and believed no earlier one, even if that round was in the future or had expired. (3) A miss could also mean that four later phones had taken this one's place, so every miss after a letter waited for the desk.
- **Fix.** A table counts as built no later than it was read, and not at all once it has expired. A phone that is left out is now [told so](one-source-filled-the-table.md), so a plain miss completes a look.
- **Test.** `a_table_that_was_dated_ahead_makes_no_later_one_look_stale` and `a_look_is_complete_once_the_last_reply_is_erased_or_its_table_has_expired`.
