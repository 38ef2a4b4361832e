# A relay that was paused for two days never caught up

**Found by** a model tester of the core. It refused the witnesses' time, went on offering itself, and was placed in epoch after epoch without serving.

**Cause.** A leap of over a day was refused unless the server's own wall clock bore it out, and that had stopped too.

**Fix.** A directory with cascades from within a day of the new time bears it out as well. A relay that refuses the time doesn't offer itself,
so witnesses on a wrong date can't get such a directory made.

**Test.** `a_server_that_was_paused_for_days_catches_up_once_a_directory_bears_the_witnesses_out`.
