# When a relay disputes

## The problem

[Escorts](escorts.md) had to tell a slow relay from a hostile one, and were measured only with tiny batches. With 2,667 packets a batch, one relay that
ignored long batches kept its cascade dead under all nine seats, and slow relays halved the goodput unreported. Each excuse that an escort lacked
suspended an honest relay. They are in `losing-designs/escorts.patch`. [Rests](rests.md) ask nobody who is guilty, so what is left to decide is when an
honest relay signs a dispute. Two honest relays must never sign each other away.

## What we chose

The rules are in [rounds.md](../docs/spec/rounds.md#disputes).

| Choice | Other option | Why |
| --- | --- | --- |
| A neighbour answers for its whole side, and the nearest hop has least patience | Dispute only one's own link | A hostile hop can make any later link look slow, by keeping the receipts that it passes on. Two colluders can fail their own link for ever |
| One tally for a side | One for each link | A hop could move its delay from link to link, and stay under each |
| A dispute is shown to mates, who pass it on | Wait for the repair | With the authorities down, every hop further out would dispute in turn |
| Hop 2 judges the entry's room by the receipts that it sees itself | The offer names the slow link | The entry could name any link |
| A relay knows its line is full by most witnesses' pongs | Go by "crowded" bulletins | Those would excuse every relay at once |

Only the chosen column was built. The other options were dropped on the argument given.

## What we got wrong

- **Sparing a hop's own link from its tally.** Its first failure seemed to deserve no points. But the hops behind it counted the same closed rounds, and
  all four disputed in turn. Every hop must count alike.
- **A margin of points alone.** The model found two tallies that fill in the same round, since a lost round is worth four. Hence the wait.
- **A light load.** `limp` slowed a link and then stopped. A quick crossing of three packets showed no limit, so the entry's room stayed where it was, and hop 2 disputed
  it: 8 honest pairs in 200 rounds. A quick crossing now restores the least room, and the same run has none.
- **A restart on an empty disk.** The relay had lost its place meanwhile, so it had no placement to plead for, and rested with its neighbour (seed 170).
- **An entry that keeps answers.** Hop 2 compared the witnesses' word with its own id, so no such entry was ever disputed. With a third of the relays
  keeping answers a fragment took 3.61 slots at the median, and takes 2.81 now.
- **A record that outlived its cascade.** Witnesses held late answers against the entry's id. A repair replaced the `dribble` relay that had kept them, and the new hop 2,
  which had seen nothing slow, disputed the honest entry within seven rounds (seeds 9000132, 9000943, 9001048 and 9001172). A bad round now ages by the clock, and outlasts
  its five only if the entry's return was seen in time. Forgetting every round at a change also let `keep_answers` off: a fragment took 3.01 slots at the median, against 2.83.
  Hop 2 also waits it out after a setback of its own. Having the pong name its oldest bad round would shorten that wait, and was not built.

## Measured

Simulated, one run each: 60 relays with 12 hostile, 3 packets a second, and the first 200 rounds of a term of 900. Seven cascades are left if each hostile relay takes
an honest one with it. These runs came before one call a slot, except that of `limp`.

| Behaviour | Cascades carrying | Pairs that rest | The last of them, in rounds | Honest pairs |
| --- | --- | --- | --- | --- |
| `deaf`, `backdate` | 6.8 | 12 | 21 | 0 |
| `witnesses_only` | 6.7 | 12 | 27 | 0 |
| `quarrel` | 7.1 | 11 | 8 | 0 |
| `false_notice` | 7.9 | 10 | 5 | 0 |
| `feign_setback` | 5.6 | None, and all 12 rest alone | 159 | 0 |
| `choke`, `strangle`, `dawdle` | 8.8 to 9.0 | 11 or 12 | 147 to 191 | 0 |
| `feud` | 11.9 | None: a repair parts them | | 0 |
| `limp` | 12.0 | None | | 0 |

In `collapse.toml`, before phones were bounded, 72 sound links were cut and nobody rested.

[Obstructing rests](obstructing-rests.md) has the behaviours that beat this first design, and what replaced its rules for entries and for free setbacks.

## What is left

- A relay may stay under its neighbour's tally for ever: up to 47 slow rounds in 64 at hop 2, where the entry has the most patience.
- A repair that changes a cascade starts its tallies again, which is why slow relays take minutes to go.
- A hostile relay can dispute a neighbour that has just had a real setback, at no cost to itself. The fourth time in three days, that neighbour rests alone.
- A partition of under a round can fall between two pings. If it breaks one relay's links twice in a term, that relay rests with a neighbour.
