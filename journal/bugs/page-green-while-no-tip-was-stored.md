# The status page was green while no tip could be stored

**Found by** a model tester of the operator's tools.

**How it showed.** With two replicas' disks full, or all three behind a firewall that let only outgoing calls through, the page said that the newsroom was taking tips.

**Cause.** It went by the replicas' pings, which go out whatever becomes of a slice.

**Fix.** A mailbox is also down while the witness's last eight loops to it have all failed. Fewer could be one bad exit's doing.

**Test.** `a_mailbox_whose_replicas_ping_and_get_no_slice_is_unreached_until_they_do`.
