# A desk that was lost as it showed a tip showed it again

**Found by** the simulator.

**How it showed.** Seeds 45 and 9002221 showed a tip twice, and the checker had been given an excuse for it.

**Cause.** The desk showed a tip, and then sent its mark.

**Fix.** It shows a tip once two replicas have synced the mark. [The first design](../showing-a-tip-once.md) took that for a loss, but a marked tip that the desk lacks is listed as unread and recovered. The excuse is gone.

**Test.** `a_tip_whose_mark_dies_on_the_line_with_its_desk_is_shown_as_new_once`.

**Cost.** A round trip for each fetch. A desk that stops within it calls a new tip recovered.
