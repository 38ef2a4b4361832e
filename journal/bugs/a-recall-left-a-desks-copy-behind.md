# A recall left a desk's copy behind

This is open, and no fix has been tried: it was found too late for one to be tested.

- **Found by** a model developer, in seed 350005004 of a sweep.
- **How it showed.** 24 of 32 confirmed tips were never shown. The desk said that another desk had the newsroom's key.
- **Cause.** Two replicas had failing disks from the run's third second. The desk then signed a card with a new reading key, unasked, as it does to recall tips from lost disks. Its disk was then put back to a copy from before that card. A plain copy [opens tips only until the next key](../../docs/reference/desk.md), and the desk's warning says to restore a backup, which the simulated journalist doesn't do. Without either fault the run passes.
- **In the simulator.** The draw keeps a desk's old disk apart from planned changes of its key, but not from a recall that failing disks bring about.
- **Test.** `a_desks_plain_copy_opens_new_tips_though_a_recall_has_followed_it` is expected to fail. It wipes the replicas, and so depends on no deal.
