# The upgrade stranded an erased thread's reply

**Found by** a model tester of the upgrade, once. We repeated it on real programs, with two phones of two.

**How it showed.** A desk of 0.4.0 replied and erased the thread, which in that release withdrew nothing. After the upgrade the reply came only if the source wrote again.

**Cause.** The desk must post an old letter again, and had erased the key that opens it.

**Fix.** An upgraded conversation sends one empty tip, as it does whenever the desk may have forgotten it. That carries the key. Both phones then got their replies.

**Test.** `a_conversation_expects_letters_if_any_of_its_tips_has_left` checks only the vault's migration. No test in CI follows such a reply to the phone.

**Cost.** An empty tip for each conversation from 0.4.0 or before. A vault that 0.5.0 has already rewritten sends none.

**Not repeated.** The same tester saw a withdrawn reply show. Two that were erased after the upgrade, one of them before the desk had first reached its mailbox, stayed away, even after their sources wrote again.
