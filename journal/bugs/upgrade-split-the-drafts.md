# An upgrade in mid-agreement split the drafts for good

**Found by** a model tester of the operator's tools. Reading our first fix then showed that it allowed a fork.

**How it showed.** Two of four authorities of 0.4.0 stopped after a decision and before saving its draft. After the upgrade, all four said "decided; collecting signatures" for ever.

**Cause.** Two kept a draft made under the old rules, and two built the same decision under the new. Neither could get a quorum.

**A first fix, which we took back.** A seat with an old draft changed over once so many others had signed the new one that no quorum was left for the old. That counted a liar among those
who would never sign the old one. It could, and with the two honest signatures that it had been sent, it had a second certificate. The fix had traded a stop for a wrong answer.

**Fix.** No seat signs two drafts, and the split is prevented instead. While the last document has earlier rules, a seat signs a new draft only once a quorum has shown that it holds no old one.
If more seats have signed an old draft than a quorum can spare, they send it round, and a seat that has signed nothing takes it over. The two conditions exclude each other.

**Options.**

| Option | Why not |
| --- | --- |
| Drop every old draft at the start | It forks an epoch that was certified already |
| Change over only when *f* more seats have signed the new draft | Safe, but that many are a quorum, which needs no help |
| Build under the old rules | Every release's rules would be in the servers, and a seat that missed the decision couldn't tell which to use |

**What can't be fixed.** If 0.5.0 has split the drafts already, two honest seats have sent out signatures on each. Whichever draft a third completes, a liar among that draft's first two
signers completes the other, and no seat can tell whether there is one. So the seats wait, and the status of those with the new draft tells their operators how to give it up. A liar that is active during such an upgrade can also bring
that stop about, by showing some seats the old draft and others none.

**Cost.** That stop, where the first fix went on. Ordinary agreements take no longer: the seed's parts already show a quorum with no old draft.

**Tests.** `a_seat_that_signs_both_drafts_of_an_upgrade_completes_no_second_certificate`, `seats_that_were_upgraded_between_a_decision_and_its_drafts_agree_on_one_document` and
`seats_whose_drafts_are_split_already_say_so_and_go_on_once_one_draft_is_removed`. All three fail with the first fix. `seats_whose_drafts_are_split_go_on_unaided` is expected to fail.
