# A command ended while its message was "on its way"

- **Found by** a model tester of the clients, in the change that made the library report a failed write.
- **How it showed.** When the disk failed as `source send` took its text, it said not to send it again, and exited. The tip was gone. On a full disk it exited 1 for a tip that was queued.
- **Cause.** The command passed both errors up, which ended the process that held the message.
- **Fix.** It follows the message to the mailbox whatever the disk does, and then says what the phone will remember.
- **Test.** `test_a_message_that_the_disk_refuses_is_seen_off_or_said_not_to_be_taken`.
