# A hang-up killed relays, and brought back a phone's old draft

**Found by** a model tester, as two things: SIGHUP cost a relay a link, and once a stop brought back a 60 KB draft that had been overwritten.

**Cause.** Only SIGINT and SIGTERM were handled. A long draft takes a second for each 8 KiB to reach the disk, so a phone whose terminal closed meanwhile had only the draft before. That
reproduces the second report, though we don't know which signal it had. A power cut or SIGKILL before the page has answered still does the same.

**Fix.** Servers carry on through SIGHUP, SIGUSR1 and SIGUSR2. Draining on them was the other choice, but a log rotation would then stop a relay for good, and cost it a lapse.
A phone saves and exits, since whoever closes its terminal means it to stop. It first checks that the signal isn't ignored, or the handler would undo `nohup`.

**What no fix removes.** SIGKILL runs no code, so a text that is not yet on disk is gone, and the page has not confirmed it. Writing sooner because something was typed would show that it was, and a faster beat
costs every phone's flash. Erasing the old draft first would lose a confirmed text too. `test_a_kill_before_the_answer_leaves_one_whole_form_of_a_text` pins what does hold: the confirmed draft or the whole tip, and never both.

**Tests.** `tests/commands/test_hangups.py`.
