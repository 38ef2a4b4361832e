# A plain renewal, or a line left out, turned the relays' noise off

**Found by** a model tester of the coalition's tools.

**How it showed.** A renewal was proposed after the upgrade from 0.4.0 and before the next document. `amend`, `show` and `endorse` named no change, and the audit later said "It changes relay_loops from 256 to 4". A founding charter without that line also got 4, where the reference gives 256. With 4, hops add no noise.

**Cause.** The value had two sources in each case. The builder raised it in the first new document, and `amend` copied and compared with the directory before that. `begin` wrote `Params::proposed`, and the reader filled gaps from `Params::default`.

**Fix.** `Roster::next_settings` is what the builder, `amend` and the description all go by. Gaps in a charter are filled from `Params::proposed`. A petition that 0.5.0 made in that window is refused, since its signers were told nothing. Any charter that turns the noise off or leaves it off says so in capitals, and `coalition show`, `doctor` and `audit` warn a network that has none. Its seats must turn it on again: a builder that overrode a signed charter would disagree with 0.5.0's.

**Wrong guess.** Changing the default on `Params` was not enough. A charter with no `[params]` at all took a second default, on its own field.

**Cost.** Nobody can choose 4 until the upgraded network's first document.

**Tests.** `a_renewal_that_is_proposed_before_the_first_document_with_noise_keeps_the_noise`, `what_a_charter_leaves_out_is_what_a_new_one_would_have_stated`.
