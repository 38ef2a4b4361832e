# With 4, 7 or 10 seats, one disk that was put back could fork the directory

**Found by** the model that wrote the recovery of votes, and shown by a test with the most liars allowed and a partition.

**Cause.** To keep silent liars from stopping it, a restarted authority at those sizes went on with one answer too few.

**Fix.** Every size waits for the full number. That alone made any restart stall a network with one of four seats down, as it did with three of nine.
So an authority's witness now remembers, in memory only, whether it has begun on an epoch, and an authority that had not goes on with a bare quorum. See `../vote-recovery.md`.

That broke a change of keys, as the rerun of an earlier tester's script showed: with one seat down, the new servers had nobody to vouch for them. A mark of "never run" in their folder could be put back too.
So new keys take no part in a repair of the epoch that seats them, and any start before the next draw's reports has no vote to forget.

**Tests.** `new_servers_that_start_with_no_seat_to_spare_vote_for_the_next_draw_and_no_sooner`, `the_most_liars_and_a_seat_put_back_within_an_epoch_make_no_second_quorum_at_any_size`, `six_authorities_go_on_when_one_of_them_restarts`,
and `an_authority_casts_no_vote_until_its_witness_knows_and_is_then_vouched_for_no_more`.

**Cost.** One round trip to its witness before an authority's first vote. With no seat to spare, a restart of both servers, or one during an agreement, waits for another seat, which at those sizes may be a liar.
Two tests of that are expected to fail.
