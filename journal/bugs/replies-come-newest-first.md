# Replies either side of a seventh era came in reverse

**Found by** two model testers, of the clients and of the newsroom.

**How it showed.** A withdrawn invitation was the newsroom's last word.

**Cause.** A poll put each era's tag at the era's number modulo 7, and the mailbox serves the first that it finds.

**Fix.** Tags go oldest first, in the Python client too.

**Test.** `replies_from_either_side_of_a_seventh_era_come_in_the_order_written`.
