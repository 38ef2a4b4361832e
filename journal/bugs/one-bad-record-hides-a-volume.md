# One bad bit in an old volume of the ledger hides all its receipts

- **Found by** a model tester of the core.
- **How it showed.** With one bit flipped in a `signed-` file that was not among the newest two, the relay declined to show any receipt of those 256 rounds. It logged nothing.
- **Cause.** Questions opened a volume as signing does, which gives up at the first bad record, and then dropped the error.
- **Fix.** For a question, a damaged volume is salvaged, which logs the file and the byte. Its pages are kept apart, so signing still sees the error.
- **What we got wrong.** We kept what was salvaged for good, so a second tester's passing read error hid a sound volume until a restart. It is now forgotten at each tidying: `nor_does_a_read_error_hide_any_once_it_has_passed`.
- **Cost.** The damaged record itself stays lost. `status` and `doctor` don't mention it.
- **Test.** `a_damaged_record_in_an_old_volume_hides_no_other_receipt`.
