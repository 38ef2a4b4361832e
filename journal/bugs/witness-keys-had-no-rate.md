# A witness sent its keys and directory without limit

**Found by** a model tester of the public port, as a lead. In our test one address drew 1.6 GB from a witness in one step.

**Cause.** Whatever was in memory counted as free, though a request of two bytes brings the whole key ring.

**Fix.** These have a fair queue like the other costly requests, at about 32 MiB a second. While it is empty and has room they are still answered at once.

**Cost.** A crowd that starts together may wait, or get `Busy` and ask another server.

**Test.** `one_address_gets_a_bounded_part_of_a_witness_s_keys_and_directories_and_delays_no_other`.
