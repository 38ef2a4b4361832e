# Files of loops stalled a witness

- **Found by** a model tester of the core, on real processes with a disk whose sync takes 25 ms.
- **How it showed.** With 20 cascades every witness stood still for 300 ms of each round, and cut its costly work to a 32nd for good.
- **Cause.** [Keeping loops on disk](restarted-witness-forgot-its-loops.md) took four syncs a file and up to 30 files a round, and a round's files were all removed at once.
- **Fix.** Loops leave together at most 16 times a round, which is about ten files. A spent file is written over with one sync, and at most one is removed in a round.
- **Test.** `a_witness_syncs_only_a_few_times_a_round_however_many_cascades_get_its_loops`.
- **Cost.** A loop may wait a sixteenth of a round. A spent file stays on the disk a round longer, and for some rounds after the load falls.
- **Not taken.** One sync a round, after the last loop has left, would lose that round's loops in a power cut.
