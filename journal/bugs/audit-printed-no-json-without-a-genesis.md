# `audit --json` printed nothing without a genesis

- **Found by** a model tester of the operator's tools.
- **How it showed.** With a missing or empty genesis there was no JSON, though the help promises it on failure too.
- **Cause.** The genesis was read before the part whose errors are printed.
- **Fix.** That error is printed as `holds` and `error`. The other fields need a genesis.
- **Test.** `an_audit_with_no_genesis_still_prints_its_json`.
