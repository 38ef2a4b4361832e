# Replicas whose disks had healed still let slices lapse

- **Found by** a sweep of fresh seeds, in 220001190. All three replicas of a newsroom had disks that failed now and then, and then failing syncs.
- **How it showed.** For three rounds after the disks had healed, no replica answered a slice, so verdicts named links whose ends were sound. Phones sent again, and nothing was lost. Three of five deals failed.
- **Cause.** A failed read makes a replica catch up afresh, and while all three are doing so none answers. Each had then had a pool's copy refused by its own disk, and waited four rounds to try again. In the traced deal the disks healed at 160 s, the last pool came at 173.76 s, and slices were opened at 173.84 s.
- **Fix.** While no replica has caught up, one tries a refused pool or note again after half a round. Otherwise it still waits, since each try may fill a disk that is storing cells.
- **Test.** `replicas_store_slices_as_soon_as_their_failing_disks_have_healed`, on 39 deals. It failed before the fix.
- **Cost.** A replica with a full disk fetches eight times as often, while its whole mailbox is down.
- **Left.** A note that a peer failed to read is still awaited for four rounds. We have seen no run fail for that.
