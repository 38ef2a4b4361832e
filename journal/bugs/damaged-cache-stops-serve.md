# A damaged copy of the directory kept a desk from being served

**Found by** a model tester of the newsroom.

**How it showed.** `serve --unlock` exited, and advised a restore.

**Cause.** The canary's phone passed on any error from its caches.

**Fix.** It throws them away, as a source's phone does.

**Test.** `the_canary_starts_whichever_of_its_files_is_damaged`.
