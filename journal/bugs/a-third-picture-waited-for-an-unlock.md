# A third picture waited for an unlock

- **Found by** a model tester of the clients.
- **How it showed.** Three pictures and a note were confirmed. After a restart the locked phone sent two pictures, and 400 packets later nothing more.
- **Cause.** The outbox had 128 pieces, and the vault lets a source have about 170 waiting. The rest were only in memory.
- **Fix.** It has 256, two to a page. The file keeps its length and its old places, so a released outbox opens even on a full disk. Only over 40 unread tips that go again at once can still overflow it, and those that wait then say so.
- **Cost.** A new phone makes about 30 blanks, where it made 15. Two or three long envelopes in a row are rare among blanks, as before.
- **Test.** `three_pictures_and_a_note_leave_after_a_restart_with_no_unlock` and `a_released_outbox_keeps_its_tip_through_a_power_cut_at_any_write_on_a_full_disk`.
