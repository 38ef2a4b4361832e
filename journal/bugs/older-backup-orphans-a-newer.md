# Restoring one backup of 0.2.0 orphaned the others

**Found by** a model tester of the operator's tools.

**How it showed.** The newer backup opened no tip once the older had been restored and had rotated.

**Cause.** That release's spares don't name their backups.

**Fix.** The restored desk keeps those copies at the mailbox, and seals to a recovery key that follows from the newest reading key in them.

**Test.** `restoring_the_older_of_two_backups_whose_spares_have_no_heading_orphans_neither`.

**Cost.** In that one history, a stolen folder that still has that reading key can follow later ones until a cut-off. The backups share no secret that the desk lacks.
