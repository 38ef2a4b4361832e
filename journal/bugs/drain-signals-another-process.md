# `drain` could end an unrelated process

**Found by** a model tester of the core.

**How it showed.** Run outside a relay's container, it signalled whatever had the relay's number there, and then waited for ever.

**Cause.** A process id means something only in its own namespace.

**Fix.** A server announces its namespace, and `drain` refuses from any other, saying what to do.

**Test.** `a_process_id_from_another_namespace_is_not_signalled`.
