# A command that couldn't print its error panicked

- **Found by** a model tester of the desk's commands, with standard error on a full disk.
- **How it showed.** A `backup` that should exit 1 exited 101, after writing its file.
- **Cause.** `eprintln!` panics if its write fails.
- **Fix.** The last error is written without it.
- **Test.** `a_failure_exits_1_though_its_error_cannot_be_printed`.
