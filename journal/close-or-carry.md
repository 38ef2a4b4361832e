# Close a cascade on a notice, or carry its link?

One false notice closes a cascade for the epoch, and a fifth of the relays sit in two thirds of the cascades. The
alternative is for witnesses to carry a cut link until the epoch ends, so that nobody can stop a cascade just by saying so.
We built both, and kept closing.

## What was built

Carrying is commit `bd86a58`, on the branch `carry-cut-links`. After a notice both ends send that link's traffic through
a witness, a different one each round. The entry keeps its phones waiting. The cascade closes only if the batch still
stands a round and a half after witnesses began to ask. Closing is that commit's parent, `60f7dbd`.

Three scenarios on that branch ran in the simulator with seeds 3, 4 and 5, each with 100 relays in 20 cascades, 4 s
rounds, a spike and uneven newsrooms:

```sh
cargo run --release -p lanternwire-sim --example carrying -- scenarios/thin-siege.toml
```

The load is counted in carried batches and scaled to a spike of 120,000 packets a second, at 3,227 bytes a packet. It is
the mean over nine witnesses. Every promise held in all 18 runs.

| Scenario | Design | p99 wait, rounds | Open cascades, median | Mbit/s a witness, median | In the worst round |
| --- | --- | --- | --- | --- | --- |
| A fifth file false notices | Close | 1.85, 1.94, 1.94 | 9, 9, 8 | 0 | 0 |
| | Carry | **0.94, 1.07, 1.06** | 20 | 155, 155, 172 | 258, 275, 258 |
| A fifth ignore batches | Close | **4.74, 5.54, 4.93** | 9, 8, 10 | 0 | 0 |
| | Carry | 6.37, 6.59, 6.43 | 9, 8, 10 | 0 | 215, 172, 215 |
| The siege, thinned | Close | 2.93, 3.79, 3.63 | 10, 10, 9 | 0 | 115, 57, 129 |
| | Carry | 2.90, 3.95, 4.06 | 12, 12, 12 | 53, 49, 94 | 185, 201, 413 |

## Why closing

Carrying defeats the false notice completely. But the enemy chooses the attack, and a relay that would have filed a
false notice can ignore batches, from witnesses too. That closes as many cascades under either design, and under carrying
each closing comes later, so the slowest 1% wait 1 to 1.6 rounds longer. Against the better attack, closing wins. In
the mixed siege carrying kept two or three more cascades open and gained nothing in waits.

Carrying also puts nine public servers on the path of every packet in a cut cascade, at 150 Mbit/s or more each, and any
relay can order that by signing a notice.

We expected the witnesses' load to decide the matter, and it didn't: it stayed under the 500 Mbit/s that the design feared.
The simulator has no limit on bandwidth and no full batches, so it flatters both designs. It doesn't show a carried
link's extra transfer time, nor what happens when the few open cascades reach `max_batch`.

Neither design meets a p99 of 4 rounds when a fifth of the relays turn deaf at once. What would help there is
suspending a relay that keeps losing links, and that is the rule that could be turned against honest relays.
