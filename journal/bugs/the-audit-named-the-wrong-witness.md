# The audit laid a false document to the wrong witness

**Found by** a model reviewer, by reading [the fix for trickling witnesses](a-trickling-witness-holds-a-command.md).

**Cause.** A failure named the witness that had last given any document. Up to 16 are fetched side by side, each from whichever witness gives it first, so an honest
witness could be named for another's forgery. "It is missing from the archive" could likewise name one that had only been busy.

**Fix.** Each document, and each refusal, carries the address that it came from.

**Cost.** None.

**Tests.** `a_false_document_is_laid_to_the_witness_that_gave_it_…` and `a_missing_document_is_laid_to_a_witness_that_said_so`. Both named the other witness before the fix.
The second at first passed without it, because the right witness happened to have given a later document.
