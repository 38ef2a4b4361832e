# A confirmed reply never arrived after a newsroom was put back to a copy

**Found by** reading, and then shown on real processes by a model tester of known limits.

**How it showed.** A source read a reply. The replicas and the desk were put back to before it. The next reply was confirmed and never came, though the one after it did.

**Cause.** The desk used the first niche that it didn't know to be filled, and the phone had passed it.

**Fix.** A tip that names a later reply, and not an earlier one, makes the desk post the earlier one again. For a source that never writes again, the unseen replies of a *blind* era
go once more in a later one, whose niches no earlier copy can have used.

At first only a new register was blind, so a folder that was put back as files still lost the reply. A desk can't tell that its folder is old. But a replica that is put back has to restart,
and its listings then have another run than the one that the register saved. So an era is blind unless two replicas have run unbroken since the desk was last open.

**What went wrong.** Our first test passed without the fix: the backup still owed a read receipt, and that letter took the passed niche.
A repeat can itself fall in a blind era, so a reply could have gone on for ever, and outlasted its phone's memory of showing it. It now goes again only while its first letter would have lived.

**Cost.** Without a tip the reply is up to five days late, and needs the desk to be unlocked then. Harmless restarts of two replicas under a closed desk make an era blind too.
Its unseen replies take a second letter, and can wait for up to 70 days in all.

**Tests.** `a_reply_that_a_tip_has_passed_over_goes_again_and_is_shown_in_its_place`, `the_first_reply_of_a_newsroom_that_was_put_back_arrives_though_the_source_never_writes_again`,
`the_first_reply_arrives_though_the_desks_whole_folder_was_put_back_with_the_replicas` and `a_reply_goes_again_only_if_two_replicas_restarted_while_the_desk_was_closed`.
