# A restored desk undid a confirmed setting

**Found by** a model tester of the operators' tools.

**How it showed.** `desk set --hand-over` said "Done" at a restored desk whose mailbox was away. Once that answered, the old words were back.

**Cause.** A desk that finds a newer card takes its settings from there, or every restore would publish stale ones. It couldn't tell a backup's setting from one made since.

**Fix.** The desk keeps what someone has set until a card has it, and that outranks the card. A backup is made without it.

**Test.** `a_restored_desk_keeps_what_was_set_before_it_heard_its_card_and_takes_the_rest_from_that`.
