# The vault's room was miscounted

- **Found by** a model tester of the clients.
- **How it showed.** A new tip of `room_to_send` bytes was refused as `Full`. After eight messages were written offline, the vault filled before its only reply was whole.
- **Cause.** A first tip's room was checked again after its conversation had taken some. Packets to trace come after their messages are measured, and stayed in the room that is kept for a reply.
- **Fix.** One call checks once, and starts the conversation with its message. A full vault gives up packets to trace and reasons for delays before it holds a reply back.
- **Cost.** In a full vault, a conversation may have no packet to trace.
- **Test.** `a_new_tip_may_take_all_the_room_offered_and_no_more` and `the_longest_reply_fits_after_a_source_with_no_network_has_used_all_the_room_offered`.
