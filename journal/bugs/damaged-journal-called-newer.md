# A flipped bit in a journal's header was called a newer release

**Found by** the model developer who mended the same mistake in snapshots. The server stopped, and told its operator to upgrade to a release that doesn't exist.

**Cause.** No checksum covered a segment's release and version.

**Fix.** The mark's checksum now covers them. If a header claims more than the program knows, and the mark is right for some header that it does know, or for none as earlier releases wrote it, the number is damaged.
Nothing is lost, so every role warns and goes on in a new segment. The layout is as it was, and earlier releases still ask for an upgrade. A torn mark together with a raised number is still called newer.

On the way: an earlier release's journal would not open on a full disk, because beginning the new segment failed. That now waits for the first record.

**Tests.** `a_flipped_bit_in_a_journals_release_or_version_costs_nothing`, `a_later_releases_journal_asks_for_an_upgrade` and `an_earlier_releases_journal_opens_on_a_full_disk`.
