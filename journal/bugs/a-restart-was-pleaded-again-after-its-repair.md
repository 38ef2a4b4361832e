# A restart was pleaded again after its repair

- **Found by** CI, with seed 73000149.
- **How it showed.** A relay restarted once, and rested 30 rounds later when its entry paused.
- **Cause.** The repair's epoch began within four rounds of the restart, so the relay signed its setback again for that place, where it was not spent. That kept it from disputing the paused entry. The next hop disputed it instead, and the setback answered with a rest.
- **Fix.** A setback for a restart is signed for no place that begins later.
- **Test.** `a_stop_that_a_repair_has_settled_is_not_pleaded_for_the_repairs_place`, and seed 73000149 in `every_seed_that_has_been_mended_still_passes`.
- **Cost.** None known.
