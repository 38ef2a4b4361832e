# `audit` passed though a witness had shown it a fork

**Found by** a model tester of the operator's tools. Four seats were put back and certified epoch 2 again, and one witness kept the first. `audit` was given both directories, and often said PASSED.

**Cause.** It kept only the newest directory that it was shown, or the first of two for one epoch, and compared the chain with that alone.

**Fix.** It keeps every witness's, and each must be the rebuilt directory of its epoch. One beyond the chain's end, which brings back replaced keys or older rules, fails too. The error names the witness.

**Test.** `a_certified_directory_off_the_chain_fails_the_audit_though_another_witness_is_ahead`.

**Cost.** A witness that holds a quorum's stolen keys, even replaced ones, can fail an audit that asks it. `--witness` reads from another.
