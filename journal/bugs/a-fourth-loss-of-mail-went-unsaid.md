# A fourth loss of the replicas' disks went unsaid

**Found by** a model tester of the core.

**How it showed.** After the fourth loss in five days, a stored tip was not sent again. `desk list` exited 0 without it, and `status` had no warning.

**Cause.** A desk signs at most three cards for lost disks in five days, since broken replicas can feign a loss and each card has phones send again. When only that bound held a card back, nothing said so.

**Fix.** The desk then warns, and names `desk rotate`, which asks at once. `list`, `read` and `export` exit 1 meanwhile.

**Test.** `a_desk_says_when_the_mailbox_has_lost_tips_too_often_…`.

**What is left.** The bound stays. If nobody rotates, the card follows within five days.

**Cost.** Replicas that feign losses can raise the warning.
