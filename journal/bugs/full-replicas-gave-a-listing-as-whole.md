# With full replicas, `list` left out a stored tip and exited 0

- **Found by** a model tester of the mailbox.
- **How it showed.** The disks filled before the tip's period had ended. The only warning said that the replicas hadn't answered.
- **Cause.** A replica that failed to pool its cells still answered, and the desk took any answer for whole.
- **Fix.** The listing already says how far cells are pooled. The desk now checks that, and says that the mailbox can't store.
- **Test.** `a_desk_has_not_fetched_all_while_its_replicas_have_no_room_to_pool_a_tip`.
- **Beside it.** Each period's table counted as progress though none could be stored, so a long `--timeout` never ended: `tables_that_replicas_keep_failing_to_store_are_no_progress`.
