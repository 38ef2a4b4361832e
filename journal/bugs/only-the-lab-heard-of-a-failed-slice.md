# Only the lab's phones heard that their slice had failed

- **Found by** a model tester of the core, reading [the earlier fix](failed-slice-learnt-late.md).
- **How it showed.** A newsroom's replicas were down, and a phone's line was cut for nine rounds. The source was told that the batch had come back and showed nothing of the packet, though its return named the mailbox.
- **Cause.** The fix added an event, and only the lab listened to it. So the checker was content while the shipped phone was as late as before.
- **Fix.** The event names its slot, and the phone gives it as the message's reason. The verdict that follows doesn't replace it.
- **Cost.** None. The phone sends what it did before.
- **Test.** `a_tip_whose_answer_no_door_gives_is_still_said_to_wait_for_its_mailbox`.
