# False complaints about large batches hold up verdicts

- **Found by** a model developer, on many machines. `siege-fifth.toml` had 38 proofs of a lie that took 19 to 28 rounds, and `siege.toml` had 287 late verdicts.
- **Reproduced** in the simulator, with one cascade, 3,500 packets a round, a relay that delays one in a hundred, a censoring witness and 200 false complainers. Three seeds of three had late verdicts.
  One run without the complainers had none, and neither had one without the censor. Nor had runs with 1,500 packets a round, or with a relay that drops or garbles.
- **Likely cause, not traced.** For complaints, a witness fetches 512 KiB a second of one cascade's trails. That is one trail a round at 5,400 packets and rounds of 4 s. With larger batches, and complaints about all of them, a real one waits its turn.
- **Not fixed.** A larger budget would let false complaints fill the relays' lines, which is what it is there to stop. We haven't tried one.
- **Test.** `false_complaints_about_large_batches_hold_up_no_verdict`, expected to fail.
