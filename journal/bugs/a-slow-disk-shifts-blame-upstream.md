# A slow disk shifts blame upstream

- **Found by** a model tester of the fixes for starved hosts.
- **How it showed.** Hop 3's syncs took a sixth of a round, and hop 4 was killed. Hop 2's notice came before hop 3's, so the sound link between them was cut too.
- **Cause,** from reading. A slow disk now counts as hindrance, so hop 3 uses its whole grace of ⅞ of a round. That leaves an eighth for its notice to reach hop 2, which is less than one sync.
- **Not fixed.** It came too late to test a change. Next to try: take the longest recent turn off the grace, or make the grace half a round.
- **Test.** `a_hop_whose_disk_holds_its_notice_for_a_sixth_of_a_round_keeps_the_link_before_it`, expected to fail.
