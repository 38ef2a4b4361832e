# A full disk freed the codes, and hid threads that it had not erased

**Found by** a model tester of the desk.

**How it showed.** Thirty wrong codes brought no wait, and one recovery code signed in three times. A thread past its time was not listed, though its file still held it.

**Cause.** Both changed memory and ignored the failed write. A lock then dropped the count.

**Fix.** Both are acts, which may use the reserve. A code that can't be counted gets one answer, right or wrong.

**Cost.** On a read-only disk a member with a second factor needs a ticket, or a copy of the folder.

**Test.** `test_a_desk_that_cannot_count_a_code_says_the_same_of_a_right_one_and_a_wrong_one`, `a_thread_that_a_failing_disk_keeps_past_its_time_stays_listed_until_it_is_erased`, `a_desk_with_no_free_byte_can_erase_by_hand_and_by_age_though_tips_wait`.
