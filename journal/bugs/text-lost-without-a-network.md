# `send` and `reply` lost the text if the network was down

**Found by** a model tester of the clients.

**How it showed.** They read standard input, timed out and kept nothing. With a damaged cache, `reply` failed on a newsroom with no name. The library's `send` also hid a failed write.

**Cause.** A message could be taken only once it could be sealed. `reply` took the name from the directory before it had one.

**Fix.** A message is queued with or without a network, and sealed when it can be. The commands read the text only once it has somewhere to go. A failed write gives `SentNotKept`.

**Test.** `test_a_text_is_kept_though_the_network_is_down`, `a_tip_written_with_no_network_leaves_when_there_is_one_even_if_locked` and `test_no_damaged_file_but_the_vault_locks_a_source_out`.
