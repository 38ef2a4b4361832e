# The pages said things that were not so

- **Found by:** a model tester of the pages.
- **Showed as:** An undeleted thread was called erased, and lost its mute. A page past a list's end said that nothing matched, or panicked.
Undo reversed a colleague's deletion. Keep both repeated a line. A removed colleague's page stayed uncovered, and a reply of control
characters went. On the phone, Clear and Restore reported work that they had not done.
- **Cause:** Each reported what had been asked for, and not what had happened.
- **Fix:** Each now looks at the result: the thread that holds the messages, the list's length, the threads that this deletion took, and
the messages that are left.
- **Tests:** The last six in the desk's `tests/pages.rs`, `test_clearing_and_deleting_say_that_a_tip_is_still_leaving` and
`test_source_tabs.py`.
- **Cost and dead ends:** Without scripts, a page asks the desk about its member each second.
