# An erasure took a thread that a colleague had brought back

- **Found by** a model tester of the pages.
- **How it showed.** While one member's question "Erase for good?" stood, another undeleted a thread and wrote notes in it. The answer erased it.
- **Cause.** A question remembered only each thread's last tip, and whether anyone had worked on it at all.
- **Fix.** It remembers a mark of all that can be done to a thread, and spares any whose mark has changed.
- **Test.** `a_confirmed_erasure_spares_a_thread_that_was_brought_back_or_worked_on_further`.
