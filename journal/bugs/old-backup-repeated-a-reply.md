# An old backup had a reply shown twice

**Found by** a model tester of the clients.

**How it showed.** A backup was made while a reply was queued, and was restored 80 days later. The source saw "Meet me tomorrow at noon" again, as new.

**Cause.** A desk posts its queued replies at any age, and a phone forgot a reply's id after 70 days.

**Fix.** A phone remembers its last 1,024 replies at any age. Its tips still name only the recent ones, so they grow no longer.

**Rejected.** Dropping old queued replies at the desk. A folder that was put back looks like a desk that stayed locked, whose reply has never gone.

**Cost.** Up to 24 KiB of the vault, for a conversation of a thousand replies.

**Test.** `a_reply_that_was_queued_in_a_backup_waits_until_that_is_put_to_use_and_is_never_shown_twice`.
