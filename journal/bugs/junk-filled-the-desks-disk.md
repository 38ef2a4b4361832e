# Junk filled the desk's disk, and stopped every tip

**Found by** a model developer, from the figures of [the fix that spills junk to the disk](junk-envelopes-displaced-tips.md).

**How it showed.** With 100 MiB to spare, 1,750 envelopes that never end filled the disk, and a later tip never came. Nor did any come after one pool that was larger than the free space.
At the full ration, junk takes 53 GB a day.

**Cause.** Spills were treated as data that can't be replaced, though the mailbox has all that is in them. And the desk tried its oldest unread pool again and again.

**Fix.** The desk sheds its oldest spills to keep 64 MiB free, and passes over a pool that can't fit. It warns, `list` exits 1, and it reads those pools again by itself once there is room.
A shed spill stays listed, as a lost one does, so no format changed. With room enough, nothing is shed.

**Tests.** `a_flood_leaves_room_on_the_disk_for_prompt_tips_…` and `a_pool_that_outgrows_the_disk_holds_up_no_later_one_…`.

**A model tester of the fix** found two faults in it. A shed spill's pools still counted as read, so retention erased a thread, with its notes, while a follow-up waited. The desk now erases nothing by age while it lacks a spill.
And a pool that didn't fit brought no warning, since the desk reported only its own files' failures. The first test above now covers the one, and `a_desk_blames_its_disk_for_a_pool_…` the other.

**Cost.** Erasure by age waits for room, as it did on a full disk. With under about 48 MiB free, a flood still stops all tips, and the desk says that its disk is full. A spill that is lost or damaged is made again only once 128 MiB more than it needs are free.

**What is left.** If nobody adds room, a tip expires whose opener was in a shed spill, or that has a piece in a pool which didn't fit. The expected failure is `a_slow_tip_comes_though_junk_outgrows_the_disk_…`.
No bound on the disk can avoid that in one reading. Any opener may be a slow source's, and nothing shows which until its last piece comes. So the desk must either remember something of each, or fetch the old pools again.

| Rejected, on paper | Why |
| --- | --- |
| Read the pools again and again, keeping another share of the openers each time | A month at the ration is 1.6 TB, so a disk of 100 GB needs 16 readings of that |
| Keep only a short print of each opener, and fetch its pool again at a hit | The flooder chooses the hits, and an honest one shows the mailbox when a tip began |
| A fixed bound on spills | A desk with a large disk would lose slow tips that it now gets |
