# Three alerts could not fire

**Found by** a model tester of the operator's tools.

**How it showed.** With every relay dead, witnesses counted no closed cascade. Witnesses and replicas had no series for their clocks, and authorities none for their disks.

**Cause.** The gauge counted the bulletin's listing, which lists nothing when most entries are silent. The other series were never added.

**Fix.** The gauge counts the cascades from which no batch has lately come back, as the status page does, and every role serves both series.

**Test.** `a_witness_counts_every_cascade_as_closed_when_every_relay_has_died` and `test_each_role_can_raise_the_alerts_for_its_clock_and_its_disk`.
