# The upgrade stranded an erased thread's reply

**Found by** a model tester of the upgrade, once. We repeated it on real programs, with two phones of two.

**How it showed.** A desk of 0.4.0 replied and erased the thread, which in that release withdrew nothing. After the upgrade the reply came only if the source wrote again.

**Cause.** The desk must post an old letter again, and had erased the key that opens it.

**Fix.** An upgraded conversation sends one empty tip, as it does whenever the desk may have forgotten it. That carries the key. Both phones then got their replies.

**Test.** `a_conversation_expects_letters_if_any_of_its_tips_has_left` checks the migration of a vault of 0.4.0, and `a_conversation_that_has_had_no_letter_under_the_fifth_…` follows the empty tip from one of 0.5.0 to the mailbox. No test in CI follows such a reply to the phone, which takes the old desk's program.

**Cost.** An empty tip for each conversation from 0.4.0 or before, and for each from 0.5.0 that has no letter. A conversation that may be from 0.4.0 and has no letter counts as looked at only once the desk has had that tip. Until then `read` exits 1.

**What failed.** At first a vault that 0.5.0 had rewritten sent none, and a model tester of the clients lost a reply so. That case now passes on real programs.
Its looks then didn't wait for the desk, so the first `read` exited 0 without the reply. They now do, unless the conversation's tips show that it is newer. `looks_wait_for_the_desk_if_…` fails without that, and on real programs the first `read` has the reply. `no_look_of_an_older_conversation_is_complete_…` shows that a direct upgrade already waited.

**Not repeated.** The same tester saw a withdrawn reply show. Two that were erased after the upgrade, one of them before the desk had first reached its mailbox, stayed away, even after their sources wrote again.
