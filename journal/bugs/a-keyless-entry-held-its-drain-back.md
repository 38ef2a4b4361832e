# An entry without its key held its drain back for good

- **Found by** a model that read [the fix that made entries drain](an-entry-that-lost-its-key-paid-twice.md).
- **How it showed.** An entry started without its mix key after the next directory was signed, and before that began. It signed nothing to explain the empty rounds in between.
- **Cause.** A relay that hears of a newer directory waits to see whether its own epoch still runs. Every hop but the entry then drained.
- **Fix.** The entry does too.
- **Test.** `a_relay_that_loses_its_key_just_before_the_next_epoch_drains_in_any_position`.
- **Cost.** None.
