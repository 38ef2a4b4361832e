# How fast a cascade closes on a cheat

The aim is three rounds for a relay that harms 1% of its packets. Phones' complaints take several slots, so within
three rounds it is loops that convict, and whether one is hit is chance. A batch carries `witness_loops` from each of
nine witnesses, and four from each honest hop before the cheat.

We ran `scenarios/one-percent.toml` in the simulator with seeds 1 to 8 (`caa85d3`), which gives 32 cheats. The count
runs from the first harmed batch to the last batch that the cascade accepted, both included.

| `witness_loops` | 1 round | 2 | 3 | 4 to 6 | Most packets harmed |
| --- | --- | --- | --- | --- | --- |
| 8 | 14 | 4 | 5 | 9 | 22 |
| 24 | 21 | 1 | 10 | 0 | 20 |

With 8 the median is 2 rounds, and a scenario with four cheats usually has one that takes longer than 3. With 24, every
case of 3 rounds is a cheating entry. An entry that is hostile ignores the proof, and goes on accepting packets until the
next hop refuses its batch, two rounds later.

Tripling the loops costs 144 more packets a batch, which is 5% at the steady rate and 2% at the spike.
