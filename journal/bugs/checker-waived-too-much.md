# The checker waived more than it had to

- **Found by** a model reviewer of the checker's history.
- **How it showed.** By reading. No run could fail for a late delivery, a slice that failed with one replica out, a sound relay resting alone, or an obstructor that kept its place.
- **Fix.** Each now fails a run, and these excuses are narrower:

  | Excuse | Was | Is |
  | --- | --- | --- |
  | A verdict after ten rounds | Any hostile relay in the cascade | A hostile or failed entry, or a hop that dribbles out its receipts |
  | No cut or suspension | Any other of the five hostile or down | A neighbour, if the batch held a phone's packet |
  | No deadline for a phone's proof | Any lost slot | Over a tenth of the slots lost |
  | Any number of lapses | A flaky disk at any time | While it fails |
  | A lost disk | Until the second later epoch | As for a restart |
  | Replies unfetched | Too few relays, after any sanction | After deaths and the loss of hostile relays |
  | A recovered tip | A fault of its desk at any time | One that came after the tip was written |

- **Tests.** In `crates/testing/sim/tests/checker.rs`.
- **What then failed.** Of 300 seeds, one: 281, in which a dribbler puts off the entry's notice to the sixteenth round. We had expected the narrower lost disk to fail dozens, but a lost mix key has been a drain since it stopped cutting links.
- **Wrong guess.** With no excuse for a flaky disk, seven seeds failed. Each failed write is a lapse of its own, so that one stays.
- **Too strict.** We first let only a neighbour excuse a missing cut. Seed 99 then failed for an entry that kept back the empty batches of a cascade which a third hop's conviction had closed. No verdict named it, and no packet was lost. Such batches have the old rule, and seed 13005503 was another.
- **Left.** A fourth lapse still excuses a suspension, since that is the rule.
