# A fourth loss of the replicas' disks went unsaid

**Found by** a model tester of the core.

**How it showed.** After the fourth loss in five days, a stored tip was not sent again. `desk list` exited 0 without it, and `status` had no warning.

**Cause.** A desk signs at most three cards for lost disks in five days, since broken replicas can feign a loss and each card has phones send again. When only that bound held a card back, nothing said so.

**Fix.** The desk then warns, and names `desk rotate`, which asks at once. `list`, `read` and `export` exit 1 meanwhile.

**Test.** `a_desk_says_when_the_mailbox_has_lost_tips_too_often_…`.

**What we missed at first.** A model tester of the clients pointed out that the daily digest has no warnings, and so still showed a sound line. It is now a state of the line, which the digest and each page show: `the_digest_tells_of_lost_tips_that_wait_for_a_rotation`, which failed without that.

**What is left.** The bound stays. If nobody rotates, the card follows within five days. `phones_are_asked_for_their_tips_after_a_fourth_loss_…` is expected to fail.

We did not try to lift the bound. All that the desk knows of a loss is the replicas' word, so it can't tell a feigned one from a real one. Without a bound, one broken replica could have every phone send again at will while another is down. A higher bound only moves the case to a later loss.

**Cost.** Replicas that feign losses can raise the warning.
