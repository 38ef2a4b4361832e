# Three small faults of the source's commands

- **Found by** a model tester of upgrades and formats.
- **How it showed.** `init` with a full standard output left a phone whose passphrase nobody had seen, and then refused the folder. After an upgrade from 0.4.0, `trace` said that no packet of an answered tip had been accepted. A phone of 0.1.0 was told to check its disk.
- **Cause.** Printing came after the point up to which `init` undoes its work. The refusal named one of three reasons for having no packet. And that release's cards had another form under the same version of `keys`.
- **Fix.** `init` is undone if printing fails. The refusal says what is known. A cache whose checksum holds is fetched again without a warning.
- **Still open.** A phone of 0.4.0 or before that is upgraded on a full disk refuses to send, and says why. It has no outbox yet, and no room for one.
- **Test.** `test_no_phone_is_left_whose_passphrase_could_not_be_shown`, `test_keys_in_an_older_form_are_not_blamed_on_the_disk` and `a_trace_does_not_deny_that_an_earlier_releases_tip_was_accepted`.
