# `desk read` marked a tip that it never printed

**Found by** a model tester of the desk, as a suspicion.

**How it showed.** With its output going to a closed pipe, or after Ctrl-C, `read` left the tip read and told the source so.
`export` and a held `reply` likewise counted a colleague's reply as shown, so the next `reply` went without it.

**Cause.** The desk marked the thread, waited for the mailbox, and only then gave the command its text.

**Fix.** The desk hands the text over unmarked. The command prints it and comes back with the ids of those messages, as
`backup` does with its key. A tip that arrives in between stays unread.

**Tests.** `test_what_a_command_could_not_print_does_not_count_as_shown` and `a_tip_that_comes_while_a_thread_is_being_printed_…`.

**A model reader of that fix** saw that the command ignored how its second job ended. If that was asked for a code, or failed at a desk with a damaged file, `read` exited 0 and left the tip unread.
`backup` ignored the first case too. Both now fail. `test_a_read_that_prints_its_thread_and_cannot_mark_it_fails` sets up a second factor between the two jobs.

**A model tester of the clients** found that the second job kept the next command of a pipeline out of the folder. A command now waits for another, as a starting `serve` did already. The test is `test_a_command_waits_for_another_to_leave_the_folder`.

**Rejected, on paper.** Printing inside the first job would let one pager hold up every other command.

**Cost.** A second sign-in, if the text had any news. A command that is killed in between leaves a printed tip unread.
A pipe that takes the text and then throws it away can't be told from a reader.
