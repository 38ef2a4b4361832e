# A lost key was pleaded again after its repair

- **Found by** a model that read the fix for [restarts](a-restart-was-pleaded-again-after-its-repair.md).
- **How it showed.** A relay lost its disk, and a repair charged it a lapse. It then signed a setback for its new place, which for 32 rounds would hold back its own disputes and rest it alone for any other.
- **Cause.** A setback reaches any place that begins within four rounds, and only a restart was left out of that.
- **Fix.** No trouble that is charged as a lapse reaches a later place. A disk that still fails there is pleaded afresh.
- **Test.** `a_stop_that_a_repair_has_settled_is_not_pleaded_for_the_repairs_place`. Its restart fails without the earlier fix, and its wipe without this one.
- **Cost.** None known.
