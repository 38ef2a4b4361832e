# Replicas got each other's keys if they were named in another order

**Found by** a model tester of the operator's tools.

**How it showed.** A newsroom on A, B and C named B, C and D. Sources were told that their tips were stored, and the desk reached one replica and got none.

A second tester moved one replica after all three folders had gone to their servers, and all three got new keys.

**Cause.** `coalition newsroom` paired keys with addresses by position, and made a new key for any folder that had gone to its server.

**Fix.** An address that stays keeps its listed key and its place, wherever its folder is. The new address takes the place that was freed, and the command says which folder is for it.

**Tests.** `an_address_that_stays_keeps_its_key_in_any_order_and_wherever_its_folder_is`, and `admit_newsroom` in the guide's test.
