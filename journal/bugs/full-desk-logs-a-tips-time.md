# A full desk logged when a tip came

**Found by** a model tester of secrecy.

**How it showed.** The line about the failed write had a time in microseconds.

**Cause.** Only a tip makes an idle desk write.

**Fix.** A failing disk is logged as the day turns. The pages and `status` still say so at once.

**Test.** `a_full_desk_logs_nothing_when_a_tip_comes`.
