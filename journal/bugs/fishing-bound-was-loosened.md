# The anonymity suite passed enemies that beat its aim

**Found by** a model that compared the checks with their history. Two enemies that buy a wholly hostile cascade had bounds of 3.3 and 4.5 times chance, where the aim is 2.1.

**Cause.** The bounds had been set to what was measured.

**Not fixed.** The one design that meets the aim rations repairs, and lets an enemy idle sound relays: see `../fishing.md`. It needs new state in the record, and was not attempted.
Both rows now name 2.1 and are marked `missed`. The suite fails if either meets it, or passes its old bound.
