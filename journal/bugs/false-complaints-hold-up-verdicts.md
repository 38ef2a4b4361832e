# False complaints about large batches hold up verdicts

- **Found by** a model developer, on many machines. `siege-fifth.toml` had 38 proofs of a lie that took 19 to 28 rounds, and `siege.toml` had 287 late verdicts.
- **Reproduced** in the simulator, with one cascade, 3,500 packets a round, a relay that delays one in a hundred, a censoring witness and 200 false complainers. Three seeds of three had late verdicts.
  One run without the complainers had none, and neither had one without the censor. Nor had runs with 1,500 packets a round, or with a relay that drops or garbles.
- **A wrong guess.** We blamed the witnesses' budget for complaints.
- **Cause.** A phone's trace found the relays busy with the flood's requests for trails, and then waited for one silent witness after another.
- **Fix.** It asks busy servers again meanwhile, and public trails are half the size. [The decision](../traces-and-excerpts.md) has the figures.
- **Test.** `false_complaints_about_large_batches_hold_up_no_verdict`.
