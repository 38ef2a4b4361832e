# An invitation could not be withdrawn after a sponsor's `rekey`

**Found by** a model tester of the coalition's tools.

**How it showed.** `submit` asked for more endorsements, and said the same once all four authorities had given theirs.

**Cause.** With the owner's signature there, all others were trimmed away, and the count was of the invitation's own sponsors.

**Fix.** A quorum's signatures are kept if the petition has them, and the refusal says how many it takes.

**The owner alone.** That left the promise broken, since one more `endorse` would revive a leaked invitation. Now a witness looks in its archive for the keys that sponsored it, and asks each authority to second the withdrawal.
Each checks for itself, and signs with its online key. A quorum of those signatures is a withdrawal that every release's builder takes.

**Options.** A builder that counts retired keys needs a new version of the protocol, which would shut out phones of 0.5.0. Keeping the owner's petition aside until the invitation is used would leave `submit` nothing to confirm, and nothing in a document.

**Cost.** Two new messages between seats, which 0.5.0 ignores, so it works once a quorum has upgraded. A thief of retired keys can have tickets that it made up listed as withdrawn. That stops at 16 a document and 4,096 in all, and owners then need a quorum again.

**Tests.** `a_quorum_completes_an_owners_withdrawal_after_a_sponsor_has_changed_its_keys`, `an_owner_withdraws_alone_after_a_sponsor_has_changed_its_keys` and `no_authority_seconds_a_withdrawal_that_a_witness_has_made_up`.
