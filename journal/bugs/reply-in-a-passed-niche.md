# A confirmed reply never arrived after a newsroom was put back to a copy

**Found by** reading, and then shown on real processes by a model tester of known limits.

**How it showed.** A source read a reply. The replicas and the desk were put back to before it. The next reply was confirmed and never came, though the one after it did.

**Cause.** The desk used the first niche that it didn't know to be filled, and the phone had passed it.

**Fix.** A tip that names a later reply, and not an earlier one, makes the desk post the earlier one again. For a source that never writes again, a register
notes the era in which it began, and that era's unseen replies go once more in a later era, whose niches no earlier copy can have used.

**What went wrong.** Our first test passed without the fix: the backup still owed a read receipt, and that letter took the passed niche.

**What is left.** Without a tip the reply is up to five days late. If the desk's folder is put back as files, with its register, only a tip brings the reply: `the_first_reply_arrives_though_the_desks_whole_folder_was_put_back_with_the_replicas` is expected to fail.

**Cost.** Each unseen reply of a desk's first five days takes a second letter.

**Tests.** `a_reply_that_a_tip_has_passed_over_goes_again_and_is_shown_in_its_place` and `the_first_reply_of_a_newsroom_that_was_put_back_arrives_though_the_source_never_writes_again`.
