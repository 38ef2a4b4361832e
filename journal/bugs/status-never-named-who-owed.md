# An authority's status never named a peer that held agreement up

**Found by** a model tester of the operator's tools, with one seat down and another's disk full.

**Cause.** Only `--json` had the peers that owe a report or a vote, though the guide promised their names.

**Fix.** Once an agreement has taken four rounds, each peer that answers and owes one is listed as a problem.

**Test.** `a_seat_that_answers_and_holds_agreement_up_is_named`.
