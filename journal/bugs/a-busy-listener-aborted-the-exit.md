# A busy Python listener aborted its program's exit

- **Found by** a model tester of [the first fix](a-listener-ended-events-or-the-program.md).
- **How it showed.** A program ended while its listener had over five seconds of work left, and died of SIGABRT.
- **Cause.** The listener ran on the library's thread. Python ends a thread that runs while it closes, by an unwinding that Rust refuses.
- **Fix.** The Python module runs each listener on a daemon thread of its own, which has no frame of Rust's. The library's thread waits for that, and the exit lets it go after the five seconds.
- **Also weighed.** Waiting with no limit would hang a program whose listener is blocked. Catching the unwinding in Rust isn't defined across the generated calls.
- **Cost.** One more thread for each listener.
- **Test.** `test_a_program_ends_cleanly_though_its_listener_stays_busy`.
