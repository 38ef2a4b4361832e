# An earlier release's cleared tip stayed *stored* after a new root key

**Found by** a model tester who read [the fix for a new root after an upgrade](upgrade-then-new-root.md).

**How it showed.** No desk could open the tip any more, and its source was told nothing until it expired.

**Cause.** The phone took the tip to be for the root in its oldest directory. It holds two, and can replace both before the passphrase is typed.

**Fix.** Earlier releases could replace no root, so the genesis says whose the tip was. For a newsroom that joined later, the phone remembers the directories that it started with.

That missed a program that runs locked and is started again before its first unlock. A ceremony puts no newsroom in the genesis, so it could happen to any. A phone that sees such a newsroom's root replaced writes the old one to `first-roots`.

**Cost.** A new file, on every phone that ran across such a replacement, whether or not it has a vault. It shows that the phone is older than the replacement. Calling all such tips *in doubt* would have alarmed every source who upgrades.

**Tests.** `an_earlier_releases_cleared_tip_is_in_doubt_after_a_new_root_though_the_phone_runs_locked_first` and `so_is_one_to_a_newsroom_that_joined_later_though_the_locked_phone_has_restarted`.
