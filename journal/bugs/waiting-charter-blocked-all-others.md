# A charter that could not come in blocked all others

**Found by** a model tester of the coalition's tools.

**How it showed.** With one seat of four lost, a charter for a fifth was confirmed and never applied. Every later one, renewals too, was refused as coming behind it. A `rekey` with a seat down was confirmed likewise, and waited without a word.

**Cause.** The builder wants enough of the staying seats to report, and nothing else knew that rule. The pool had one slot for charters, and freed it only when one came in. Reading that code showed two more faults, which tests confirmed: a stuck charter let documents go on past the end of the one in force, and one that had expired while it waited came in and stopped them.

**Fix.** `Ledger::obstacle` is that rule, for the builder, the authorities, the witnesses and `submit`. The pool keeps every signed next charter, and an authority reports the likeliest. `submit` and `status` name the seats that a change waits for. The builder's results and the pool's file are unchanged, so a blocked network recovers once its seats have upgraded.

**Options.** Letting the later expiry win would let a long stuck charter block a shorter one. Always letting the last one win would undo a charter that had just been confirmed. Judging only by who is in touch misses a seat that answers and never reports, so draws that passed a charter over count as well. At first they all did. The seeded test then found two charters that had waited for the same absent seats, of which the abandoned one came in, so a draw counts against one only if no absence explains it.

**Cost.** Without `--wait`, `submit` now exits 1 for a change that is held up, after four rounds of looking.

**Tests.** Those on charters in `crates/roles/directory/tests/authorities/waiting.rs`, and the seeded ones in `sequences.rs`.
