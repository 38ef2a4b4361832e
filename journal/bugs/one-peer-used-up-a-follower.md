# One peer could take much of an authority's or a follower's time and line

**Found by** a model that read their queues and budgets. None was shown on real processes.

| Who | Could have | Now |
| --- | --- | --- |
| Any relay | Eight key rings and directories a round from any other relay. A hundred hostile ones would fill its line | No ring, and two directories |
| Any relay without a place | Eight bundles a round checked at a witness, each with some 200 false signatures | Only witnesses' are checked, and a replica's own four |
| A witness | A relay choose its bulletins again for every message | Eight times a round, and then once in a quarter |
| A seat | 256 lists of items, or 2,048 documents, sent to it in a tick | 16, or 256 |
| A seat | Tens of thousands of items checked in a tick, in lists or reports, and 256 false documents | 2,048 of each, and 16 |

**Cause.** The budgets counted messages, and not what each cost to check or to answer. One budget also served every kind.

**Fix.** Each kind of work has its own, charged by what was done. An authority's own witness has none for items, since hostile relays could use it up.

**Tests.** `budgets.rs` among the authorities' tests, `a_relay_gets_one_key_ring_a_round_from_a_witness_and_little_from_another_relay` and `keys_are_checked_only_if_a_witness_or_their_own_replica_sends_them`.

**Cost.** A seat that catches up gets at most 256 documents a second from one peer.
