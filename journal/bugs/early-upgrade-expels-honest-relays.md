# Relays that upgraded before their coalition were expelled

**Found by** a model tester who read the release's changes.

**How it showed.** Five relays ran 0.3.0 under authorities of the release before. A phone sent one packet through them and handed a witness
what they had signed, unchanged. All five were expelled for garbling, and the audit of the upgraded network then failed at that document.

**Cause.** 0.3.0 sealed answers over the list of failed mailboxes, and returns kept their label. An earlier judge could not open the seal, and
took that for a lie. Receipts had the same fault one release earlier: they came to mean "only a bound secret convicts", and the first judge doesn't know it.

**Fix.** Receipts and returns are signed under `lanternwire/4/…`. Every kind of proof needs a valid signature on one of them, so no earlier judge
can convict on this release's statements at all. Their digests are unchanged, so stored trails still chain.

**What we rejected.** A new mark in the boot id: earlier judges accept any. Choosing the label by such a mark: a liar could have picked that id
under an earlier release, and its stored proof would stop holding. So the judge tries the new label and then the old.

**Cost.** One more hash for each signature. A false signature, or one from an earlier release, takes two checks.

**Test.** `no_earlier_judge_believes_a_receipt_or_a_return_that_it_would_misread`, and its twin
`a_cheat_that_signs_as_earlier_releases_did_is_still_convicted`.
On real processes, `verify` of each of the three releases refused all five hops' proofs made from one honest batch of this release.
