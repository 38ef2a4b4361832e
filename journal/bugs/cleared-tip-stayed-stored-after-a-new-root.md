# An earlier release's cleared tip stayed *stored* after a new root key

**Found by** a model tester who read [the fix for a new root after an upgrade](upgrade-then-new-root.md). A part of it is open.

**How it showed.** No desk could open the tip any more, and its source was told nothing until it expired.

**Cause.** The phone took the tip to be for the root in its oldest directory. It holds two, and can replace both before the passphrase is typed.

**Fix.** Earlier releases could replace no root, so the genesis says whose the tip was. For a newsroom that joined later, the phone remembers the directories that it started with.

**What is left.** For such a newsroom, if the upgraded program runs locked and is started again before its first unlock, nothing on the phone names the old root.
Keeping every newsroom's first root in a file of its own would close it, at the price of a new file on every phone. Calling all such tips *in doubt* would alarm every source who upgrades.

**Tests.** `an_earlier_releases_cleared_tip_is_in_doubt_after_a_new_root_though_the_phone_runs_locked_first`. `so_is_one_to_a_newsroom_that_joined_later_though_the_locked_phone_has_restarted` is expected to fail.
