# A phone with no answer learnt late that its slice had failed

- **Found by** the simulator's seeds 9401277 and 16003501.
- **How it showed.** A phone's doors all failed it. Its batch came back with its mailbox listed as failed, and it knew that after fourteen rounds.
- **Cause.** The entry gave it the signed return in the tenth round, and it threw that away. It took a return only from a witness, and then waited 1¼ rounds more for the answer.
  A witness with no verdict yet says "pending", and the phone asks each of the others before it comes back.
- **Fix.** It checks a return from either, and tells its host at once if that lists its slice. The lab then fetches the exit's return, as it does when an answer says so.
- **Not taken.** Ending the try there would show the entry where the packet went, or let it pick out one phone's complaint. So the phone sends just what it did before.
- **Tests.** `a_phone_learns_in_ten_rounds_that_its_slice_failed_though_no_door_gives_it_the_answer`, and the seeds.
