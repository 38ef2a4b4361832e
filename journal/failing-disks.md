# Disks that fail under a living process

**The problem.** Every disk fault either killed the node or filled the disk. So a relay that ignored a failed sync, and a
journal that never repaired itself after one, passed every test.

**What a failed sync does.** Returning an error and keeping the writes for the next sync is the kind case, and under it the
journal's repair has nothing to do. `world::Flaky` draws one of three fates for the writes: kept, dropped, or still readable
but never written. The lab, the simulator and the store's model share it, and it replaced the lab's own forgetful disk.

**What changed in the store.** Under the third fate, what can be read is not what is on the disk, and a later good sync
proves nothing. So unsynced records are read from memory, and opening a journal writes its tail again before syncing it.
Stopping the process at the first failed sync would not have been enough, since the next process reads the same cache.

**Wrong guesses.** Two tests that were meant to catch the ignored sync passed without the rule:

| Test | Why it passed |
| --- | --- |
| A simulated network whose relays all fail their syncs and then lose power | Not established. A relay refuses batches once its ledger's next flush fails, so few receipts are at stake |
| The signer's test of a failed sync | The first sync to fail was the one that makes the journal, so the receipt's was never reached |

The second now makes the journal first. Only taking the rule out showed either, which is why `tests/without_guards.py` runs in CI.
