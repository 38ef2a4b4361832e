# An erased tip came back from a replica that had been away

**Found by** a model tester of the newsroom.

**How it showed.** After six weeks it was shown as new.

**Cause.** That replica's confirmed time was six weeks old, and with one other it set the desk's. The marks had expired by the later time.

**Fix.** The ledger keeps the latest era by which it has forgotten. A desk with no ledger passes a tip over until two replicas agree on whether it has expired. Taking the latest of the replicas' times would have let one broken replica expire every tip.

**Test.** `an_erased_tip_does_not_come_back_from_a_replica_that_was_away_for_weeks`.
