# Nothing could be rescued from a disk that had turned read-only

**Found by** a model tester who tried other projects' kinds of bug.

**How it showed.** `desk export`, `desk backup` and `source list` failed, though every file was whole.

**Cause.** Files were opened for writing in order to be read, and opening a journal cut its tail.

**Fix.** A read opens for reading, and a journal on a read-only disk opens as it is.

**Test.** `a_file_that_cannot_be_written_can_be_read` and `a_journal_opens_on_a_read_only_disk`.
