# A second press called a sent tip unsent

- **Found by** a model tester who set out to break [the fix before it](a-lock-overtook-the-work-of-a-send.md).
- **How it showed.** A source double-clicked Send and pressed Lock. The tip went, and the lock screen said that nothing was sent.
- **Cause.** The second press waited behind the first, and so came after the lock. Any press with a text got those words then.
- **Fix.** A form remembers the salted mark of what it has sent, and says nothing of the same text.
- **Test.** `test_a_press_after_a_lock_is_called_unsent_only_if_it_is`.
