# A desk's call made the old server of a moved replica say that it was ready

- **Found by** a model tester of the operator's tools.
- **How it showed.** A replica was moved, and its old server restarted. A desk that had been locked meanwhile called it. It then said `ready`, and `submit` moved a second replica.
- **Cause.** Any call counted as proof that the listed address leads here. [The earlier fix](the-old-server-of-a-moved-replica-said-ready.md) remembered a move only until a restart.
- **Fix.** The disk keeps the address at which it was last known to be. After a move, no call counts.
- **Test.** `a_call_does_not_show_that_a_server_has_moved_with_its_key`.
- **Cost.** A replica behind a router that keeps its data at a new address must have that file removed. Its status says so.
- **Not chosen.** Ignoring only desks' calls. A peer that was down during the move calls the old address too.
