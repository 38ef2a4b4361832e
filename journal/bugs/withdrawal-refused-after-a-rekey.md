# An invitation could not be withdrawn after a sponsor's `rekey`

**Found by** a model tester of the coalition's tools.

**How it showed.** `submit` asked for more endorsements, and said the same once all four authorities had given theirs.

**Cause.** With the owner's signature there, all others were trimmed away, and the count was of the invitation's own sponsors.

**Fix.** A quorum's signatures are kept if the petition has them, and the refusal says how many it takes.

**What remains.** The owner alone still can't, while the invitation has too few present sponsors. Nobody can use it then either. Counting retired keys would let their thief fill the record with withdrawals of tickets that it made up.

**Test.** `a_quorum_completes_an_owners_withdrawal_after_a_sponsor_has_changed_its_keys`.
