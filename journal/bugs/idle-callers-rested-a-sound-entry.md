# Callers that uploaded nothing rested a sound entry

- **Found by** a model that read the rule of neglect. No test had tried it.
- **How it showed.** Callers followed one entry from lane to lane, and took the invitations of two or more of each lane's five doors. Within 30 rounds its cascade was broken up, though all five relays were honest.
- **Cause.** An invitation takes its place whether or not it is used. So witnesses' loops were turned away, while the second hop saw small batches and took the entry to have room.
- **Fix.** A door that runs out of a fair share tells the second hop. If over a third of a round's doors do, that round counts as full, which excuses missing receipts and never missing answers.
- **Test.** `callers_that_take_an_entrys_places_and_upload_nothing_cannot_get_it_disputed`.
- **Cost.** One short signal a round from a full door. A second hop of 0.5.0 counts it as a bad message, and takes 16 of those from each server in a round. A hostile entry can now be excused by crowding its doors, as it already could by filling its batches.
- **Weighed, and not built.** Invitations that lapse would only ask for more calls, and do nothing about uploads of junk. The entry's own word would excuse every idle entry.
- **What we got wrong.** The door first measured itself by the share that the entry gave it. A model tester had an idle entry close each door early, with half a share, and it never rested. The door now goes by a fair share and the clock alone: `an_entry_cannot_make_a_quiet_door_say_that_it_ran_out`. An idle entry can still do that while real phones would fill half of its room.
- **Wrong guess.** Our first two tests passed without the fix. They called in bursts, eight times a round, and loops took the places that came free in between.
