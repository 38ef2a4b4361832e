# `audit --save` overwrote the only proof of a fork

**Found by** a model tester of the operator's tools.

**How it showed.** An auditor who held one document for an epoch was served another, was told PASSED, and lost the first. When a document failed, up to 15 before it were neither saved nor counted.

**Cause.** It saved without looking, and dropped a whole group of documents on one failure.

**Fix.** It compares with what it holds, keeps both and fails. The documents before a failure count as passed.

**Test.** `audit` in the guide's test on real processes.
