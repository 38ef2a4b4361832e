# A desk whose root key had been replaced promised that a reply would go

**Found by** two model testers, one of the clients and one of [the fix that has such a desk say so](replaced-root-blamed-the-network.md).

**How it showed.** `reply` called the text queued, and `rotate` and `take-over` said to try again. None could ever go.

**Cause.** Only `status`, `list` and `read` asked whether the root had been replaced.

**Fix.** The desk refuses all three, from a page too, and names the reason.

**Test.** `nor_does_it_take_a_reply_or_a_change_of_key_that_can_never_go`.
