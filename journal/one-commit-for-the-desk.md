# One way to commit an act at the desk

## The problem

An act may change pages of threads, the settings with the log, the staff file and what is owed to the mailbox. Each action ordered its own
writes, under one of three policies: undo in memory, keep in memory and try again, or ignore the error. Model testers showed eleven ways
in which the desk then said one thing and did another. A test that fails each act at each write failed for every group of acts, always
within the first eight writes.

## Options

| Option | Why not, or why |
| --- | --- |
| Order each action's writes with care | No order works for an erasure. With the log first it may name an act that never happened, and with the threads first it may lack one |
| A journal of acts, replayed at an unlock | It would hold erased text and the order of acts, which the desk promises that no file does. Each act would need a second form |
| One file for everything | A star would rewrite up to 4 GiB |
| A file that lists the drafts | It needs a free block, and can be damaged |
| **Drafts, and an empty file that makes them count** | Chosen. Every file keeps its form, nothing stays behind, and a read-only disk can be read through its drafts |

## The design

`Desk::commit` runs the act on memory, with no disk in reach. It then writes the files that the act touched in one step, or puts memory
back. Only afterwards does the inbox get keys, replies, receipts and erasures. What can't be refused, such as a fetched tip or typed text,
stays in memory until a poll saves it.

A twin that can't be written no longer refuses an act, since the act is durable by then. If the deciding rename fails and its draft has
gone, only the folder's sync failed. The desk then says that it can't tell, and tells the mailbox nothing until a later write succeeds.

An erasure used to need no room if it emptied a page, because its log entry was optional. Now it needs some, so the desk keeps a reserve.
An act writes only its own files, since unsaved tips would otherwise use that up. A model tester of the fix then upgraded a desk whose
disk was full already, and was shut out. So if the reserve is not enough, up to five twins are emptied, if their files have the same bytes.
`so_can_one_whose_disk_filled_before_it_had_a_reserve` shows that. The same tester suspected that retention would stop on a full disk, since
it was one act over many pages. It did, so it now falls back to a page at a time. That alone stopped after four pages, whose rewritten twins
had taken the reserve, so the twins that are borrowed are any that are not empty:
`a_full_disk_erases_what_is_due_in_more_pages_than_its_reserve_could_copy`.

## Cost

An act on one file takes the same syncs as before. One on several takes three more, and room for all its drafts at once: for a shorter
limit, which touches every thread, that is a third copy of them. The touched pages are in memory twice meanwhile. The reserve is 512 KiB.

## The test

`tests/desk/acts.rs` takes 17 acts through five faults at each write: a power cut, a kill, a disk that turns read-only, one failed write,
and one that takes effect and yet fails. It compares threads, staff, settings and log with what the desk said, and for a reply and an
erasure also the source's letters and a restored backup. It calls the methods that the commands and the pages call, and not those themselves.
