# A witness that had missed a `submit` never learnt what was waiting

**Found by** a model tester who was trying to break the fixes for charters.

**How it showed.** A witness that had been down took a rival to a confirmed charter, and the rival came in. Two that had missed a switch of version called the relays that lacked it live, so those were placed and lost a lapse. And a charter that had given way was promised the next draw when it was handed in again.

**Cause.** Items went only upwards, and the first fixes had each witness judge by its own pool. A witness also confirmed any charter that it held, though it now holds several.

**Fix.** Authorities send a witness the waiting changes that its greeting shows it to lack. A witness confirms a charter that it holds only if that is the one to be tried next.

**What failed.** With only that, the abandoned charter still came in on real processes. A seat that came back was given the newest push before the backlog, and so took the earlier charter for the later. A charter that comes after a gap now waits for its turn.

**Cost.** A witness of 0.5.0 ignores them, so it is sent them again at each greeting while they wait.

**Tests.** `a_witness_that_was_down_when_a_change_was_handed_in_takes_no_rival`, `a_charter_that_has_given_way_is_not_promised_the_draw_again`, `a_seat_that_comes_back_just_as_the_later_charter_is_sent_round_knows_it_for_the_later`, and `no_directory_lists_a_relay_that_can_not_read_it`, which now tells only one witness.
