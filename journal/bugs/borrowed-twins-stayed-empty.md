# Second copies that had made room stayed empty

- **Found by** a model tester of the fix for erasing on a full disk, which brought it in.
- **How it showed.** After such an erasure, a served desk kept one copy of its staff though there was room again. Damage to that one then shut the desk.
- **Cause.** Only an unlock or a backup wrote the emptied copies again.
- **Fix.** The act writes them again as far as there is room, and each later save tries the rest.
- **Cost.** One failed write for each save while the disk stays full.
- **Test.** `second_copies_that_made_room_for_an_erasure_come_back_with_no_unlock`.
