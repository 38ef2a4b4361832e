# Replicas whose disks had healed still let slices lapse

**Found by** a sweep of fresh seeds, in 220001190. All three replicas of a newsroom had disks that failed now and then, and then failing syncs.

**How it shows.** Two rounds after the disks had healed, each still reported a failing disk and unreadable mail, and let slices lapse. Exits gave up on them, so verdicts named
links whose ends were sound. Three rounds later all were storing again. Phones sent again, and nothing was lost. Three of six deals fail.

**Still open.** The cause is untraced, and nothing has been tried. The two disk faults alone, on a smaller network with no pauses or hostile clients, passed on 16 deals.

**Test.** `replicas_store_slices_as_soon_as_their_failing_disks_have_healed`, which is expected to fail.
