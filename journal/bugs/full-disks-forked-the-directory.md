# Full disks gave one epoch two documents

**Found by** a model tester of the core. The seats' disks filled so that an epoch's votes fitted and its document didn't. It was published all the same.
A little room came free, the servers were restarted, and they certified a second document for that epoch. Both archives passed the audit.

**Cause.** A certified document waited in memory while the disk refused it, and the next epoch's votes replaced the ones that had decided it.

**Fix.** An authority syncs its draft before it signs, and signs the same draft after a restart. It syncs nothing for the next epoch until its archive has the last.
The old draft is removed just before the new one is written, so a disk that has just filled still has room for one more epoch.
Keeping only the votes would have remade the document too, but not across an upgrade that changes the rules.

**Tests.** `a_document_that_no_archive_had_room_for_is_certified_again_after_a_restart` and `a_document_is_not_signed_until_its_signers_have_it_on_disk`.

**Cost.** One more synced write in each agreement. Without a quorum of disks that have room, the old epoch goes on.

**Since closed.** With 3*f* + 1 seats, a disk that was put back within an epoch counted as a liar. `the_most_liars_and_a_seat_put_back_within_an_epoch_make_no_second_quorum_at_any_size` holds 4 to 10 seats to one document.
The price is a wait after a restart with no seat to spare, as `../vote-recovery.md` shows.
