# `finish` refused a ceremony that was over a year old

- **Found by** a model tester of the operator's tools, who restored `keys` from the guide's backup after 620 days.
- **Cause.** The check that catches a `start_ms` in other units also ran on a charter that was signed already.
- **Fix.** It is skipped once the folder holds a signature or a meeting's papers.
- **Test.** `a_charter_that_has_been_signed_is_read_however_long_ago_it_started`. The tester's case passes.
- **Also.** `finish` wrote the founding genesis over an exported one in `keys`, and `rekey` didn't say that it needed `finish`: `finish_leaves_an_exported_genesis_in_a_folder_of_keys`, which failed first.
- **Cost.** A `start_ms` in the wrong units is caught only until the first signature or meeting. No format changes.
