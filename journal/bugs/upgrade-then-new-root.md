# A new root key right after an upgrade hid a reply and stranded a tip

**Found by** a model tester of the operators' tools.

**How it showed.** A newsroom upgraded and replaced its root key before a source's phone had run. The new desk's first reply stayed hidden, and an unread tip said *stored* though no desk could open it.

**Cause.** An earlier release's vault names no root, and the phone took the first that it met for the one that it had been writing to.

**Fix.** It assumes neither. It reads such a conversation's letters from the first niche, and seals its unread tips afresh. Nothing is shown twice at either end.
For a cleared tip it goes by the oldest directory that it holds, which is usually the one that the earlier release left.

**Cost.** Once after the upgrade, a phone fetches its unexpired letters again and sends its unread tips again.

**What is left.** A phone can replace that directory before it is unlocked, which was [the next bug](cleared-tip-stayed-stored-after-a-new-root.md).

**Tests.** `so_does_a_phone_whose_earlier_release_noted_no_root` and `such_a_tip_is_sealed_afresh_at_any_age_with_no_sign_of_a_new_desk_and_is_shown_once`.
