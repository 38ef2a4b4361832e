# Damaged mix keys stopped a relay

- **Found by** a model tester of the operators' tools.
- **How it showed.** The relay would not start, and advised setting all of its data aside, with 30 days of receipts.
- **Cause.** The file was read as an only copy. But a relay already copes with having lost it.
- **Fix.** Damaged keys count as lost: the relay warns, draws new ones and keeps its ledger.
- **Test.** `damaged_mix_keys_are_drawn_afresh_and_the_ledger_is_kept`.
- **Cost.** A read error that would have passed now costs the lapse that a lost key does.
