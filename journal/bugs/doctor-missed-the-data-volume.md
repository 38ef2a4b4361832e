# `doctor` missed a full data volume and a taken port

**Found by** a model tester of the operator's tools.

**How it showed.** It passed a replica whose `data` was a full volume of its own, and a server that couldn't start for its metrics port. `audit --json` to a full disk also panicked.

**Cause.** It looked at the home folder, and at two of the four ports. Only a broken pipe was expected to fail a print.

**Fix.** It looks at `data` and at every port. Any failed print exits 1 with its cause.

**Test.** `doctor_looks_at_the_data_folder_and_at_every_port`, `output_that_can_not_be_written_is_a_plain_failure`.
