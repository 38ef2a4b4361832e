# A listener's exception ended all events, and its program aborted at exit

- **Found by** a model tester of the library.
- **How it showed.** A Python listener raised once, and was never called again. Any program that had listened could end with SIGABRT, even after `stop_listening`.
- **Cause.** The bindings turn an exception into a panic, which ended the thread of events. Python ends a thread that calls it while it closes, by an unwinding that Rust refuses.
- **Fix.** Every call into the app goes through one place, the listener's release too. It catches a panic, and `end_events` shuts it and waits for the call in hand. The Python module runs that at exit.
- **Rejected.** Waiting in `stop_listening`. Many programs never call it, and a listener that waits for the caller's thread would hang.
- **Cost.** An ending program waits up to five seconds for its listener.
- **What failed.** A listener that was busy for longer [still aborted it](a-busy-listener-aborted-the-exit.md).
- **Tests.** `test_a_listener_that_has_raised_is_told_of_later_changes` and `test_a_program_ends_cleanly_while_its_listener_is_being_told`.
