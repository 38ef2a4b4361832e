# New keys sat out a repair, and said that they were agreeing

**Found by** a model tester of the operator's tools. One seat of four was rekeyed, another went down, and a broken cascade waited for the next draw.

**Cause.** New keys join no repair of the epoch that seats them. That is how their servers know, with nobody to vouch for them, that they have no vote to forget.

**Fixed** is only the status, which now says what it waits for. The wait is a limit, shown by `new_servers_that_start_with_no_seat_to_spare_vote_for_the_next_draw_and_no_sooner`.

**Why not more.** Servers that have just started can't be told from ones that have voted and been put back, by the proof in `../vote-recovery.md`. Ones that have heard from all their peers could vote safely.
But any later start in that epoch could then have voted, so a rekey with one seat down would stop agreement until that seat returned, where now it only waits for the draw.

Having the peers remember that the new keys have run doesn't give both. With no seat to spare, the new keys can tell only *q* − 1 peers before they vote, and ask only *q* − 1 after a start.
Two such sets may share as few as 2*q* − *n* − 1, which is one of four seats and two of nine: just the liars. They would deny it, and the keys would vote again. So it was not built.

**Built, and left out:** [the others end that epoch](../losing-designs/end-the-seating-epoch.patch), by a repair that need move nobody, once both new servers have been in touch for six rounds. No rule of voting changes.
On real processes the tester's case was then repaired, and 99 of 100 fresh seeds passed; the other fails without it too. It does nothing if no seat is to spare before that repair.
It deals every seed with a `rekey` anew, and the kept seed 9302958 then meets a known issue: a hostile hop lets a batch out at the last moment, and a [dribbler](a-dribbler-put-off-the-verdict.md) keeps its answers.
That seed would have had to be allowed a late verdict.
