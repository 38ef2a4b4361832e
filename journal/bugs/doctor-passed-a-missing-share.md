# `doctor` passed an authority that could not start

- **Found by** a model tester of the operator's tools.
- **How it showed.** With `beacon.key` missing or undecodable, `doctor` found nothing wrong, and the next start was refused.
- **Cause.** It looked only at the identity.
- **Fix.** It reads the share as `run` does. It doesn't check that a share which decodes is the right one.
- **Test.** `doctor_fails_an_authority_that_could_not_start_for_its_share`.
