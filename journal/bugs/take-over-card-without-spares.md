# A take-over published its card before its spares were safe

**Found by** a model tester of mail.

**How it showed.** A desk took over while one replica of three was up. That replica's disk and the desk were then lost, and no backup opened the tips that had been sealed to the new card.

**Cause.** A displaced desk didn't hold its card back for the spares, as a rotating one does.

**Fix.** It waits too. [reading-keys.md](../reading-keys.md) has the rule.

**Test.** `some_backup_opens_later_tips_though_a_take_over_stops_between_its_spares_and_its_card`.
