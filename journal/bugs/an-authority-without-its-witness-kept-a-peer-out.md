# An authority that had lost its witness kept a restarted peer out for good

**Found by** a sweep of drawn scenarios, as seed 16005034. Its epoch 5 never ended.

**How it showed.** Of four seats, one had no witness, and the other three authorities restarted in turn. All four answered each other, and three sat out.
The seed's seat is hostile, and we first took this for the stall that a silent liar can cause. It needs no liar: one dead witness and one restart during an agreement will do.

**Cause.** An authority casts no vote until its witness has noted that it has begun. It also kept its view to itself, and told its peers that it was in view 0.
A peer that restarts in mid-agreement waits until enough others, with four seats all three, have left the views that it could have reached. So it waited for ever.

**Fix.** Such an authority still casts no vote, but syncs the others' votes that have led to its view, and then tells that view and its lock.

**Why it is safe.** A view is a promise to cast no new vote in an earlier one. The witness may later say that this authority never began, so the disk has to keep the promise:
a restart begins in the view that the stored votes show. If that disk is put back too, it is the second to be lost in one agreement, which already counts as a liar.
A precommit that was waiting for the witness may leave afterwards, as a slow message might, and the lock that was told covers it.
Telling the view without the sync was rejected on paper: after a restart a bare quorum could then free it to vote in a view that it had left.

**Cost.** One sync for each view, at an authority whose witness doesn't answer.

**Tests.** `an_authority_that_has_lost_its_witness_keeps_no_restarted_peer_out` was stuck before the fix.
`an_authority_without_its_witness_tells_only_a_view_that_a_restart_would_not_undo` guards the sync. The seed passes, and has left `seeds/chancy`.
A throwaway random test ran 300 seeds of four seats, with an equivocator, a witness that often heard nothing, splits, lost precommits, restarts and one disk put back. None forked or stalled.

**Still open.** A seat that says nothing at all has the same effect: see `../vote-recovery.md`.
