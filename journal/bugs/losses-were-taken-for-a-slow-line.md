# Losses were taken for a slow line

- **Found by** a model developer, who reran a tester's lossy network after [the first fix](one-crawling-connection-held-up-a-batch.md).
- **How it showed.** Over 40 rounds an exit's estimate of its uncapped line fell from 6 MB/s to 1.4. Its slices and answers then queued for rounds, and its link was cut. The host was also short of cores by then.
- **Cause.** An echo that waits behind a lost segment looks like one that met a queue. With bytes in flight to many peers, two such echoes in a row are common, and count as the line's own queue. The slower it sends, the less it can prove.
- **Fix.** The estimate stays above an eighth of the line that the charter asks for. That bounds the mistake and doesn't remove it: nothing tells a loss from a queue yet.
- **Test.** `echoes_that_are_always_late_leave_an_eighth_of_the_charters_line`.
- **Cost.** A line that is slower than that eighth has a longer queue while it is full.
