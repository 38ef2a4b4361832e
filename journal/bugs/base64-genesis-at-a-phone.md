# A phone refused the base64 genesis that it was made with

**Found by** a model tester of the clients.

**How it showed.** Copied back into the folder as the error advised, it was called invalid. The library and the Python client refused it too.

**Cause.** Only `init` read it as people send it.

**Fix.** All of them do.

**Test.** `test_a_genesis_that_is_put_back_as_base64_opens_the_phone`.
