# What the fixes of 0.6.0 cost a packet

The lab's phone takes 16% more computing in the latest pair of builds, and took 28% more in a noisier one. A mailbox may take 4% to 12% more, the relays up to 7% more, and the slowest waits may be a little longer, but three runs can't settle those. Each bug's own file has its other costs.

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

The third pair also confirmed everything and kept every promise. By medians the relays cost 7% more, a mailbox 12% and the lab's phone 28%. Only the phone's ranges don't overlap. We didn't record it for the earlier pairs, and haven't traced which change costs it.

| Measure | 0.5.0 | da3b8576 |
| --- | --- | --- |
| Five relays, µs a packet | 762, 863, 689 | 869, 816, 733 |
| A mailbox, µs a packet | 237, 268, 222 | 290, 265, 240 |
| The lab's phone, µs a packet | 337, 381, 295 | 434, 430, 395 |
| The median wait, in rounds | 0.88, 0.97, 0.85 | 0.99, 0.93, 0.88 |
| The 99th percentile of waits, in rounds | 1.21, 1.35, 1.19 | 1.71, 1.28, 1.22 |
| A middle relay's bytes for each packet | 5,763, 5,756, 5,753 | 5,769, 5,747, 5,737 |

These runs were noisier, since the cores were virtual and their host was busy. In all they waited for it 49 s in the second run of 0.5.0, 74 s and 10 s in the first two of da3b8576, and under 1 s in each other run. A pair of runs to warm up, which also waited under 1 s, gave 711 and 810 µs for the relays, 222 and 265 for a mailbox, 308 and 425 for the phone, and 1.17 and 1.25 rounds at the 99th percentile.

The latest pair also confirmed everything and kept every promise, and no run waited as much as 1 s for the host. By medians the relays cost 1% less, a mailbox 4% more and the lab's phone 16% more. The phone's ranges don't overlap, and a mailbox's just miss each other.

| Measure | 0.5.0 | 7f2df94a |
| --- | --- | --- |
| Five relays, µs a packet | 804, 750, 820 | 798, 797, 816 |
| A mailbox, µs a packet | 250, 239, 254 | 262, 259, 256 |
| The lab's phone, µs a packet | 359, 326, 359 | 418, 415, 428 |
| The median wait, in rounds | 0.91, 0.87, 0.92 | 0.91, 0.92, 0.93 |
| The 99th percentile of waits, in rounds | 1.24, 1.20, 1.29 | 1.25, 1.26, 1.25 |
| The longest wait, in rounds | 1.49, 1.40, 1.52 | 1.52, 1.45, 1.59 |
| A middle relay's bytes for each packet | 5,744, 5,732, 5,736 | 5,761, 5,738, 5,754 |

Its runs to warm up cost more on both builds: 835 and 829 µs for the relays, 254 and 267 for a mailbox, and 367 and 434 for the phone, with 1.25 and 1.26 rounds at the 99th percentile.

## Under siege

We ran `lanternwire-lab simulate scenarios/siege-small.toml` once on each, since a simulated run depends only on its scenario. Both kept every promise, expelled 35 relays, suspended 5 and rested 20.

| Measure | 0.5.0 | 8553315a |
| --- | --- | --- |
| Confirmed | 99.83% | 99.93% |
| The 99th percentile of waits, in rounds | 2.06 | 1.97 |
| Tries that named a link | 8,457 | 5,482 |
| Links cut | 37 | 26 |
