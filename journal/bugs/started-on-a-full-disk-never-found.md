# A server that started on a full disk was called not running for good

**Found by** a model tester of the core, with a relay under its own user on a disk that root's logs had filled. `status`, `doctor` and `drain` all said that it wasn't running, even after room was made.

**Cause.** A start emptied `run.json`, and the freed block went to root's reserve. The write failed before the lock was taken, and was never tried again.

**Fix.** The old text is written over, which needs no room. If even that fails, the file is emptied and locked, so the commands say that the server runs and its disk is full. The server tries again each second.

**Tests.** `a_server_that_restarts_on_a_full_disk_is_found` and `a_server_that_can_write_nothing_is_called_running_and_is_found_once_there_is_room`.
