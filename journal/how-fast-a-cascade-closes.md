# How fast a cascade closes on a cheat

The aim is three rounds for a relay that harms 1% of its packets. Phones' complaints take several slots, so within
three rounds it is loops that convict, and whether one is hit is chance. With 8 loops from each of nine witnesses,
`scenarios/one-percent.toml` missed for about one cheat in four.

## What we tried

Each row is one cheat a seed, in a simulated cascade with 250 phones' packets a batch. The count runs from the first
harmed batch to the last that the cascade accepted, both included.

```sh
SEEDS=500 cargo test -p lanternwire-sim --test closing -- --ignored --nocapture
```

| Design | Seeds | Entries over 3 rounds | Later hops over 3 rounds | Longest |
| --- | --- | --- | --- | --- |
| 8 loops a witness and 4 a relay (`322e8f4`) | 200 | 21 of 41 | 13 of 159 | 9 |
| The same with `relay_loops = 64` | 200 | 19 of 44 | 0 of 156 | 9 |
| The same with `witness_loops = 24` | 200 | 5 of 33 | 0 of 167 | 5 |
| **8 to 24 a witness, and a convicted entry refused sooner** (`bbcd4fb`) | 500 | 3 of 97 | 3 of 403 | 4 |

- **Relays' loops can't test an entry,** since a loop joins the batch after the relay that made it. We had hoped that
  they would spare the witnesses.
- **An entry had one chance where others had three.** It ignores the proof, and goes on accepting until the second hop
  refuses a batch. That hop allowed it a round to hear of the proof, which the liar itself doesn't need. An earlier
  sample of 32 cheats showed no miss with `witness_loops = 24`, and that was luck.
- **24 loops always would swamp a small network.** With 20 relays and 500 packets a second in rounds of 300 ms, they
  would be 2,880 a second. Small batches need fewer, since whatever is harmed there is likely to be a loop. So the
  witnesses together match the phones' packets, between `witness_loops` and three times that.

## What it costs

At full size a witness sends 360 loops a second, up from 120. That is 5% more packets at the steady rate and 2% at the
spike. On real processes, with one cascade's share of the spike, a middle relay sent 2,742 bytes a packet.

## What is left

No number of loops makes it certain. 216 loops all escape a 1% cheat in 11% of batches, and about one cheat in a hundred
still takes a fourth round. Batches of about 100 get too few loops to match that: by calculation, one entry in ten takes longer than three rounds.
A witness that is behind sends fewer loops, and an entry that knows the witnesses' addresses can spare theirs. Then only
phones' complaints convict it.
