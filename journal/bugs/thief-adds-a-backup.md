# A thief with a copy of the folder could add a backup

**Found by** the model developer who made a desk serve backups that it has no record of.

**How it showed.** A copy that had the current reading key, so up to a month old, could make a backup that the real desk then served with every later key. The desk did warn.

**Cause.** The voucher proved only that its maker had the key. It should prove that its maker is a later state of this very desk.

**Fix.** The desk draws a token on each day of use, and vouches with every token since its last key. A folder that is put back finds a voucher by its own last token, which an older copy lacks.
A backup that appears while the desk is open is refused too. After a refusal the desk adopts none until a cut-off, and says why.

**What can't be fixed.** Suppose that the desk stays closed from the copy until the backup. Then its folder and the mailbox are byte for byte what they would be had its owner made the backup and put the folder back.
Any rule either serves the thief or drops the owner's backup. We serve and warn: a thief who could get this far also has the root key, and could take the newsroom over with no more than a warning. So it is a limit.
A desk that is restored is an old state too, and takes on every backup listed. At first it did that in silence. Now it warns too, once it is no longer only being tried: a cut-off there would displace the real desk. A token for each unlock would shorten the day, but the vouchers would have no bound.

**Cost.** 512 bytes in each spare copy. A backup that is made from a desk on trial, beside the real one, is refused.

**Tests.** `a_thief_can_add_no_backup_once_the_desk_has_been_used_on_a_later_day`, `a_thief_can_add_no_backup_while_the_desk_is_open_nor_at_its_next_unlock`
and `a_folder_that_is_put_back_serves_a_backup_that_was_made_days_after_its_copy`.

**Tried later: holding every unknown backup out.** With `adopt` and `inherit` serving none, the thief's backup opened nothing. But four tests of honest use then lost confirmed tips: a backup made on a full disk, the newer backups after an older one is restored, and two of a folder that is put back.
Asking the owner to confirm changes only which way an ignored warning falls, from exposure to loss. It would not even end the exposure, since this thief has the root key and can publish a card of their own. Only a new root key ends that. So the change was undone.

**Tried after that: vouchers that need a secret of the machine,** which no copy of the folder has. [The prototype](../losing-designs/machine-bound-backups.patch) shut the thief's backup out, and every existing test of honest use in `keys.rs` still passed.
A new one lost a tip: the owner takes the folder to a spare machine, backs up there, and goes back to the first machine's folder. Those are the thief's steps exactly. So it was not kept.

| Rejected, on paper | Why |
| --- | --- |
| Refuse a backup on another machine until the key is rotated there | It stops the rescue of a failing disk while the mailbox is away, and the rotation displaces the first machine |
| Rotate at every backup, and adopt none | A folder that is put back then opens no new tip, and the thief gets them all |
| Hold the backup's keys at the desk until the owner admits it | They are needed only once that desk is lost |
| Have replicas release them after the desk has been silent for some days | Tips expire during the wait, and a holiday serves the thief |

**The last design can't work either.** Replicas could keep an unknown backup's copy, and hand it out only on their operators' word. But this thief needs no copy from them.
`a_thief_needs_no_backup_to_read_later_tips_…` makes no backup at all. The stolen folder rotates its key, and reads the next tip. After a cut-off it takes the newsroom over, and reads it again. The real desk warns, as it does of a backup.

Nor can any other rule. While the real desk stays closed, the thief holds its whole state, and a desk must replace its key each month with nobody's help. So whatever lets the desk go on reading lets the thief do so.
Only a secret that the folder lacks can part them. That is the coalition's quorum, which already gives a newsroom a new root key. So the known issue now names that remedy, where it named a cut-off.
