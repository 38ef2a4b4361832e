# An agreement that an outage interrupts can end in an epoch whose start has passed

**Found by** the model that designed the agreement. A basis that was locked before the outage is decided after it, and its reports' rounds set the start.

**No fix is possible.** Whatever sets the start must be fixed before a quorum signs, or the signatures would be on different directories. Let the outage begin just after the last signature,
and outlast that start. A certified directory now exists, and anybody may hold it, so to certify another for the epoch would be a fork. The authorities that come back can't tell this run from one that stopped a step earlier.

| Tried on paper | Why not |
| --- | --- |
| Drop a lock that has gone stale | A quorum may have precommitted to it, as it has in the test |
| Agree on the start in a second step | The outage can come after that step |
| Let each relay start when it hears | Relays of one cascade would disagree on which epoch a round belongs to |

The harm is bounded. The old epoch carries tips until relays hear of the new one, a repair mends what the old reports missed, and if the next draw is due it follows at once.

**Test.** `a_basis_that_was_locked_before_an_outage_is_followed_at_once_by_an_epoch_still_to_come` shows this limit.
