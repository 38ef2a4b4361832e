# A replica that had failed to copy a pool said that it was ready

- **Found by** a model tester of the operator's tools.
- **How it showed.** Three replicas were moved in turn to disks that were too small for a day's pool. Each said that it had caught up, every move was allowed, and a stored tip was gone.
- **Cause.** A failed copy was excused for four rounds, so that a broken peer could hold nothing up. That covered the replica's own failed writes too, and one flag, never cleared, meant both "may serve the desk" and "may be relied on alone". Notes, tables and a long partition had the same hole.
- **Fix.** The two meanings are two flags. Ready needs everything that the answering peers list, and ends at any failure or silence. A replica's own failed write is never excused, and is reported as a full disk.
- **Test.** The first five tests of `readiness.rs`.
- **Cost.** While a peer lists something that it won't hand over, the others serve but are not ready. Stopping that peer ends it.
- **Two more ways,** from a model tester of the core. A replica whose disk had been full lacked the present period's cells, which no listing shows, so it now has its peers pool those first. One on an empty disk went by one peer while the other was silent, though a tip may be on that one alone. It now needs both, also across a restart.
- **What the fix broke.** A model tester of the fix found that two dead replicas could no longer be replaced: neither the survivor nor the first new one ever counted as caught up. Silent peers now count against being ready alone: `with_two_replicas_gone_the_survivor_and_the_first_new_one_have_caught_up`.
- **What is left.** So a silent replica can be moved with no `--lost`, as on 0.5.0, though after another's lost disk it may hold a tip's only copy. That was [mended later](a-silent-replica-was-moved-with-the-only-copy.md).
