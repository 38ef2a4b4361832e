# Undeleting split a source, and a restore doubled its tip

**Found by** a model tester of the newsroom, and one of known limits.

**How it showed.** Two threads had one pseudonym. After a restore, a tip that was in a set-aside thread or a later part showed twice.

**Cause.** Threads joined only in one order, and a known tip was looked for only along an unbroken chain of ids.

**Fix.** A tip is looked for in all of its source's threads. Threads of one name are joined after an undeletion and at each unlock, which also finishes what a crash left.

**Test.** `a_sources_deleted_threads_join_in_whichever_order_they_come_back`, `a_power_cut_while_two_threads_are_joined_leaves_each_tip_once` and `a_tip_in_a_later_part_shows_once_after_the_first_is_erased_and_the_desk_restored`.
