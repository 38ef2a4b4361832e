# A relay shows a damaged trail, and can be suspended for it

- **Found by** a model tester of the core, whose random bit flip hit a `trail-` file.
- **How it showed.** The relay gave its own receipt with a false signature for two hours, also after a restart, and logged nothing. Its ledger and both neighbours had the true one.
  In the simulator, four hostile mates could then have it suspended for silence: it gave witnesses neither the next hop's receipt nor a refusal.
- **Cause.** The files had no checksum, since a receipt commits to all that they hold. That is enough for packets, which the next hop or the signer checks. But nobody checked a trail before it was shown, and a file that existed counted as held.
- **Fix.** A trail's file ends in a checksum. One that fails it, or can't be read, is logged and counts as lost, so the relay fetches its neighbours' copies or answers from its ledger, as it does for a missing file.
- **What we got wrong.** The checksum was first as long as a digest, and a second tester flipped the bit that made it one more in the trail's last list. `no_flipped_bit_makes_a_trails_checksum_part_of_the_trail` holds its length.
- **Cost.** 16 bytes and one hash a batch. Trails that an earlier release wrote are taken unchecked, for the two hours that they last.
- **Not chosen.** Checking the signatures at each reading. That needs the batch's directory, and would make a short question cost a dozen checks.
- **Tests.** `a_damaged_trail_is_never_shown_and_is_fetched_again`, `a_relay_whose_trail_is_damaged_is_not_framed` and `a_trail_that_an_earlier_release_saved_with_no_checksum_is_shown`.
