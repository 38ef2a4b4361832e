# `await_draft` confirmed what was on no disk

**Found by** a model tester of the clients.

**How it showed.** It did so for a form that a later, unsaved one had replaced, and for a draft emptied after a lock.

**Cause.** An id that was not waiting counted as filed.

**Fix.** A draft's forms share half of their ids, and none is confirmed while a change to that draft is only in memory.

**Test.** `no_form_of_a_draft_is_confirmed_while_its_change_is_only_in_memory`.
