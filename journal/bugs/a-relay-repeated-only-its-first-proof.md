# A relay repeated only its first proof

- **Found by** a model tester of the path, in seed 44301733, and once on real processes.
- **How it showed.** Of two relays that equivocated in one cascade, only one was expelled.
- **Cause.** Traced on 0.5.0, hop 2 caught both within 35 ms, while all four witnesses were down. It announced each proof once, and kept only the first to repeat. It also stopped repeating when its epoch ended.
- **Fix.** It keeps one for each liar, and goes on showing them to witnesses for as long as it remembers the placement.
- **Test.** `two_liars_of_one_cascade_are_both_expelled_though_no_witness_heard_of_them_at_first`, and the seed.
- **Cost.** One more message a round for each proof, for 32 rounds after the epoch.
