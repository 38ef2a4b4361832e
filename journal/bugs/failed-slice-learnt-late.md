# A phone with no answer learns late that its slice failed

- **Found by** the simulator's seed 9401277, on about one deal in twenty.
- **How it shows.** Two of a phone's doors were cut off and the third was hostile. Its batch came back with its mailbox listed as failed, and it knew that after fourteen rounds.
- **Causes.** A witness that has no verdict yet says "pending", and the phone asks each of the others before it comes back. Told that the batch has returned, it then waits 1¼ rounds for the answer.
- **Why it stays.** The entry says "returned" in time, but an entry that told only one phone so could pick out that phone's complaint. To stop waiting when its own mailbox is listed would show where the packet went.
- **Left to try.** Ask the first witness again after a quarter of a round, and have every phone ask by round 8½. That crowds the questions of a failed batch into a third of the time.
- **What it costs.** Nothing is lost: the payload counts as unanswered from round 8¼, and goes again.
- **Test.** `a_phone_learns_in_ten_rounds_that_its_slice_failed_though_no_door_gives_it_the_answer`, which is expected to fail.
