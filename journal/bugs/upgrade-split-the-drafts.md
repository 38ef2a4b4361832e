# An upgrade in mid-agreement split the drafts for good

**Found by** a model tester of the operator's tools.

**How it showed.** Two of four authorities of 0.4.0 stopped after a decision and before saving its draft. After the upgrade, all four said "decided; collecting signatures" for ever.

**Cause.** Two kept a draft made under the old rules, and two built the same decision under the new. Neither could get a quorum.

**Fix.** A seat with an old draft builds it again too. It changes over once so many others have signed that one that no quorum is left for the old.

**Options.** Dropping every old draft at the start would fork an epoch that had been certified already. Building under the old rules would put every release's rules in the servers, and a seat that missed the decision couldn't tell which to use.

**Cost.** During such a split, a lying seat that secretly signs the old draft too could complete a second certificate for the same reports and seed. It can't bring the split about, and `audit` shows the fork. Without the rule, no document ever comes.

**Test.** `seats_that_were_upgraded_between_a_decision_and_its_drafts_agree_on_one_document`. The second certificate is still open, and `a_seat_that_signs_both_drafts_of_an_upgrade_completes_no_second_certificate` is its expected failure.
