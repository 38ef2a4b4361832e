# A server that started on a read-only disk was called not running

- **Found by** a model tester of the operators' tools.
- **How it showed.** `status`, `doctor` and `drain` said that nothing ran, and `doctor` advised stopping whatever had the port.
- **Cause.** The server shows itself by a lock on `run.json`, which it could not open for writing.
- **Fix.** Until it has written that file it locks its home folder, and the commands say that it runs on a faulty disk.
- **Not chosen.** Locking the old file for reading, since its process id would then be believed.
- **Test.** `a_server_that_cannot_even_open_its_file_is_called_running`.
- **Cost.** None.
