# What the fixes of 0.6.0 cost a packet

Nothing that three runs can show, but for a fiftieth of a round in the slowest waits, and perhaps 6% at a mailbox. Each bug's own file has its other costs.

We ran `lanternwire-lab run small.toml` on release builds, in turn, on 32 cores that did nothing else. Every run confirmed all packets and kept every promise.

| Measure | 0.5.0 | 48825385 |
| --- | --- | --- |
| Five relays, µs a packet | 771, 760, 806 | 788, 781, 771 |
| A mailbox, µs a packet | 238, 240, 252 | 251, 246, 247 |
| The 99th percentile of waits, in rounds | 1.21, 1.21, 1.23 | 1.24, 1.23, 1.24 |
| A middle relay's bytes for each packet | 5,747, 5,762, 5,752 | 5,770, 5,745, 5,755 |

A later pair of builds, run the same way, also confirmed everything. A mailbox may now cost 6% more, though the ranges overlap.

| Measure | 0.5.0 | f55b34e4 |
| --- | --- | --- |
| Five relays, µs a packet | 804, 815, 790 | 850, 801, 773 |
| A mailbox, µs a packet | 246, 254, 246 | 276, 261, 253 |
| The 99th percentile of waits, in rounds | 1.22, 1.24, 1.23 | 1.25, 1.23, 1.22 |
| A middle relay's bytes for each packet | 5,751, 5,778, 5,742 | 5,734, 5,766, 5,751 |

## Under siege

We ran `lanternwire-lab simulate scenarios/siege-small.toml` once on each, since a simulated run depends only on its scenario. Both kept every promise, expelled 35 relays, suspended 5 and rested 20.

| Measure | 0.5.0 | 8553315a |
| --- | --- | --- |
| Confirmed | 99.83% | 99.93% |
| The 99th percentile of waits, in rounds | 2.06 | 1.97 |
| Tries that named a link | 8,457 | 5,482 |
| Links cut | 37 | 26 |
