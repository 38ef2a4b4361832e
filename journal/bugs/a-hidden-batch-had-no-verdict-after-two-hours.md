# A hidden batch had no verdict after two hours

- **Found by** a model reviewer, among the exceptions to the first promise.
- **How it showed.** If an entry signed for a batch and hid it, and the phone slept for over two hours, the packet never got a verdict.
- **Cause.** The phone dropped its saved packet once the lists had expired. A witness opened no case for an epoch whose directory had left its memory. Relays keep their steps for 30 days, and witnesses their documents.
- **Fix.** The phone asks for as long as relays keep their steps, and a witness that is shown a receipt reads the directory from its archive.
- **Test.** `a_hidden_batch_gets_its_verdict_once_its_directory_is_only_in_the_archive`, and `a_phone_asks_about_its_late_packet_after_the_lists_have_expired`.
- **Cost.** A witness reads up to 8 documents a round for the public, and holds 64 more directories.
- **Found on the way.** For an old batch that had come back, and whose entry had since gone, witnesses named the sound link to the exit: no relay keeps the deliveries that step 6 needs. Only the entry's return had guarded against that, and a hostile entry could sign one to hide its batch. Witnesses now weigh all five relays' steps. The test is `an_old_batch_that_came_back_names_no_link_though_its_entry_has_gone`.
- **Left.** If none of a phone's 30 inquiries reaches a witness, a later trace finds no verdict on a hidden batch, since the vault doesn't keep the receipt. That needs a new layout of the vault. `a_trace_finds_a_hidden_batchs_verdict_though_no_inquiry_got_through` is expected to fail.
