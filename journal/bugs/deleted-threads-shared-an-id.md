# Two deleted threads of one source shared an id

**Found by** a model tester of the clients.

**How it showed.** `undelete` could name neither, and both were erased after seven days.

**Cause.** A deleted thread whose source writes again gets an id from the desk's count of tips. An unlock takes that count from the threads that are left, so after an erasure a value came round again.

**Fix.** The id is drawn again until it is free.

**Test.** `two_deleted_threads_of_one_source_never_get_one_id`.
