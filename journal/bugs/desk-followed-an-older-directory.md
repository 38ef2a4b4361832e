# A new root's desk said that it had been replaced

**Found by** a model tester of [the fix that has an old root's desk say so](replaced-root-blamed-the-network.md).

**How it showed.** The only witness in reach was from before the replacement. The new desk turned to the old replicas, and stayed there until a current witness answered.

**Cause.** A desk followed any certified directory.

**Fix.** It stores the epoch that its newsroom's listing came from, and ignores older ones.

**Test.** `a_desk_does_not_go_back_to_an_older_directory`.

A second tester found that a desk from before this fix knew no age for its listing until that changed. It now notes the first directory that confirms it: `nor_does_one_that_has_only_seen_its_listing_confirmed`.
