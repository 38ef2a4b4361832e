# An old document that rotted was never mended

**Found by** a model tester of the operator's tools. One flipped bit at the first witness failed every audit, and nothing was logged.

**Cause.** A start checked only the last four terms, a failed read was taken for "none", and the audit asked one witness.

**Fix.** After a start, a seat's servers read one old document each tick. One that can't be read, then or on request, is logged, shown in `status` and fetched from a peer.
It is stored if the next document names it. The audit asks the other witnesses for what the first can't give.

**Test.** `an_old_document_that_has_rotted_is_fetched_again_unasked`.

**Cost.** Each start reads the archive once, at a document a second.
