# A desk command swallowed the warning of a damaged file

**Found by** a model tester who read the change that keeps the desk's keys twice.

**How it showed.** A file was damaged, and `desk list` mended it from its twin without a word. `desk status` then had nothing to say, so nobody learnt that the disk was failing.

**Cause.** The warning lasts only while the desk is unlocked, and each command unlocks it anew. Only `status` printed warnings.

**Fix.** Every command prints those about damage, even if it fails. That includes threads that were lost in both copies, which `list` used to leave out in silence.

A second tester found that `backup` still lost it if its file couldn't be written, so warnings are now printed as soon as they come.

**Not told.** A bad second copy. It is written in place, so a power cut can tear it on a sound disk.

**Tests.** `a_command_that_mends_a_file_says_so_even_if_it_fails` and `a_backup_whose_file_cannot_be_written_still_tells_of_the_damage_that_it_mended`.
