# A hostile client's packet counted as harm

- **Found by** the simulator, in seed 13003088. Seed 12001237 had the same two kinds of enemy.
- **How it showed.** An entry that drops chosen callers' packets dropped one, and was never expelled.
- **Cause.** The test was wrong. That packet was a hostile client's, which reads no answer and complains of nothing. Nobody honest was harmed, and only a sender can prove a drop.
- **Fix.** Hostile clients upload through any door but the entry's own, where that behaviour picks its victims. The checker is as it was.
- **Test.** The seed.
