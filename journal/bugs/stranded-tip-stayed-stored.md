# A tip that no desk could open stayed stored

**Found by** a model developer, while making phones seal tips afresh.

**How it showed.** A desk was lost and another took over. A tip that had been cleared, was past its sending time or came from an earlier release said *stored* until it expired. A cleared one said nothing even then.

**Cause.** Such a tip can't be sealed again, and a phone couldn't tell a take-over from a routine change of key.

**Fix.** A take-over raises the upper half of the card's serial, so no format changes. A new root key counts as one too. The phone then
[sends the tip again](old-tips-missed-the-next-desk.md), or says that it is [in doubt](fetched-tip-called-failed.md). A cleared one comes back into the list without its text.

**What was left.** A cleared tip was not delivered, until [clearing spared it](clearing-stranded-an-unread-tip.md).
After a clearing, the vault and its passphrase must not give the text. A phone can't seal afresh what it can't read, so a copy would have to be sealed beforehand, to a key that the next desk will have.
After a new root key there is no such key yet. After a take-over there is only the root, which every backup and every old copy of a desk holds, so those that were cut off would open later tips again.
Refusing to clear unread tips would keep the text on the phone for a month, when clearing is what a source does in danger.

**Test.** `an_earlier_releases_cleared_tip_is_in_doubt_after_a_new_root_though_the_phone_runs_locked_first`.
