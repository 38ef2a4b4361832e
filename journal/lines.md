# Lines in the lab and the simulator

## The problem

The siege collapsed on real machines and passed in the simulator, which had no bandwidth. On one machine's loopback,
only a lack of CPU could slow it. So no change to the handling of load could be tested cheaply.

## Options

| For real processes | Why not, or why |
| --- | --- |
| A cap inside the driver | Not built. The product would choose what goes first, and a real line doesn't ask |
| A proxy before each port | Not built. It sees no handshakes or losses, and would not carry a transport on UDP |
| A namespace for each node, with the lab moving IP packets | Chosen. The kernel's own TCP meets the queue |

| For the simulator | Why not, or why |
| --- | --- |
| A queue of whole messages | Not built. A batch would block its line for a second, and the driver's pieces would go untested |
| Segments through the lab's own `Line`, under a small model of TCP | Chosen. Long messages and full ports moved to `transport`, so both drivers run one copy |
| Measuring each call's real time | Not built. No run would replay |
| A charge for each input | Chosen. The three charges come from [cost-of-a-packet.md](cost-of-a-packet.md) |

## Do they agree?

All figures are single runs of `ad43393` unless marked, in release builds, on 32 Zen 5 cores that other work kept
busy. The host's TCP was BBR. Each cell has real processes first, and then the simulator. We tuned nothing to these runs.

One cascade with the limits of `siege-fifth`, 4 authorities and 10 newsrooms, for 60 s:

| Packets a second | Confirmed | p50, rounds | p99 | Uploads a packet | A middle relay's bytes | Its µs |
| --- | --- | --- | --- | --- | --- | --- |
| 700 | All, all | 1.24, 1.19 | 2.30, 2.51 | 1.00, 1.01 | 3,000, 2,995 | 22.5, 21.6 |
| 1,300 | All, all | 1.77, 1.76 | 2.80, 2.96 | 1.04, 1.08 | 2,949, 2,898 | 19.1, 19.6 |
| 2,000 | 46%, 86% | never, 7.5 | never, never | 4.9, 3.3 | 2,881, 2,916 | 15.8, 18.6 |

They agree until the cascade breaks, and both break between 1,300 and 2,000. The siege's spike asks for 2,000. The last
real run was short of CPU, so we can't say that its deeper fall is the model's error. The simulator charges an entry about
80 µs where the lab shows 50; there, the lines' threads do the receiving half of TCP. It charges mailboxes a third of their real cost.

## The collapse

`collapse.toml` is the cheapest way to see it: 48 s in the simulator. The network is well at 160 packets a second, gets 640
for 40 s, and is still dead two minutes after the load has fallen back.

| | Real processes | Simulator |
| --- | --- | --- |
| Confirmed a second, at 36 s | 160 | 160 |
| In the spike, at 60 and 72 s | 13, 8 | 9, 31 |
| After it, from 96 to 192 s | 0 to 12 | 0 |
| Confirmed in all | 13.7% | 13.1% |
| Uploads a packet | 9.2 | 8.6 |
| Cascades carrying, of 4 | 0.9 | 0.8 |
| Tries that named a sound link | 10,598 | 17,594 |

Our reading is that a batch that is slow makes its phones try again, their uploads fill the entry's line, the entry misses
what its neighbour sends, and a sound link is cut. Closed cascades' phones then load the rest, and a refusal costs as much line as an
accepted packet, so retries alone keep the lines full.

### `overload`

It collapses before its spike begins. The real run is of `40211b4`, and we interrupted it 48 s after the load.

| Confirmed a second, at | 24 s | 36 s | 48 s | 60 s | 84 s | 120 s | 180 to 240 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Offered | 3,000 | 3,000 | 17,000 | 24,000 | 24,000 | 24,000 | 3,000 |
| Real processes | 2,040 | 492 | 410 | 290 | 3 | 27 | 0 to 35 |
| Simulator | 1,400 | 411 | 129 | 19 | 1 | 0 | not reached |

On real processes 1.3% were confirmed, with 8.8 uploads a packet and 0.7 of 6 cascades carrying. 80,648 tries named sound
links, nine links were cut, and no packet was lost in silence. At least six cores were idle for the first 36 s, so the lines
began the collapse. From the spike on, none were, and the lab had 4 to 17.

### `siege-fifth`

It is well at its base rate, and collapses when the spike begins at 60 s. One relay starts to forward late then, and no cheat drops a packet until 90 s.

| Confirmed a second, at | 36 s | 48 s | 72 s | 84 s | 96 s | 120 s | 144 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Offered | 8,000 | 8,000 | 24,000 | 24,000 | 24,000 | 24,000 | 24,000 |
| Real processes | 7,882 | 8,102 | 1,633 | 138 | 0 | 93 | 15 |
| Simulator | 7,993 | 7,792 | 3,984 | 12,637 | 7,549 | 917 | 2,370 |

The p50 at 48 s was 1.20 rounds and 1.16. **The real figures after that measure the host, not the lines.** The base rate takes
seven or eight cores, other work left the lab about nine, and the spike must need over twenty. One real run went to its end, starved
from its first seconds: 2.3% confirmed, 140 links cut, 16 sound relays suspended, no honest relay expelled, and 33 tries without a verdict.

We stopped both simulations after 19 minutes. Every retry is really made, and there were up to 200,000 a simulated second.
No run of either scenario has yet had an idle machine, or reached its end in the simulator.

## What went wrong

- **Tracing starved the load.** The lab traces each try of a late batch. A trace rebuilt its packet fifteen times and hashed
  the whole batch, which was about half of all samples as the siege began to fail. It now rebuilds once, and a batch shares its trees.
- **`nice` did not protect a timed run.** This kernel shares cores between sessions first, so the lab's 264 processes together counted as one build.
- **Threads gained little here.** On the busy host, six threads kept 1.5 cores busy in the simulated siege. All wait for the slowest node in each step.

## The lines fell behind

On 32 idle cores `siege-fifth` confirmed 26% on the lab's lines, and its twin 89% on separate machines. The lines held 17% of packets over 20 ms too long.

An eighth of that load on four cores showed the same: 10 relays, 3,000 slots a second, and 5% of packets late. The lines had one thread for every four cores, which we had
sized by their mean load. In 12 s of the spike that thread ran for 8.3 s and waited 5.2 s for a core (the readings were a little over 12 s apart). Two thirds of its time was in writes to devices,
where the receiver's kernel does its half of TCP. Our own queue and copies were under a sixth.

Each row is one run of 48 s, on a host whose other cores were busy.

| Threads for four cores | Priority | Packets late | The lines' CPU, s | Wait in rounds: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | Ordinary | 5.2% | 26 | 1.97 | 2.64 |
| 1 | Nodes 14 steps nicer | 4.5% | 31 | 1.86 | 2.42 |
| 1 | Real-time | 2.0% | 29 | 1.82 | 2.29 |
| 4 | Ordinary | 0.36% | 37 | 1.75 | 2.46 |
| 4 | Nodes 14 steps nicer | 0.02% | 33 | 1.79 | 2.35 |
| **4** | **Real-time** | **0.0002%** | 36 | 1.72 | 2.30 |

We had guessed that the threads only lacked priority. One thread is too few at any priority, because the bursts need more than a core. Nicer nodes would work for an ordinary user too,
but would lose to any other work on the host. The kernel's own delay, netem, is missing from the kernels that we test on, and could not charge for connections. It would save at most the third
that is not TCP.

## What they cost now

In a whole run of `overload.toml` the lines held 0.006% of 33 million packets too long, though the nodes were starved. They took 30 µs a packet. In a settling `siege-fifth`, with
35,000 packets a second, their 32 threads still took two cores. Most of that must be their waking every millisecond.

| One cascade at the spike, on four cores, one run each | The lines' CPU, s | µs a packet | p99 of a settled round |
| --- | --- | --- | --- |
| A tick of 1 ms | 30.2 | 18 | 1.42 |
| Of 3 ms | 22.4 | 14 | 1.42 |

A tick is now a 32nd of the round trip. Before that, a profile had 57% in writes to devices, 11% in reads, 10% in sleeping and 12% in our own code. Two fifths of the packets are bare
acknowledgements. Thinning those, or having the kernel send larger bursts, would save more, and would change the TCP that the lab is there to test. We did neither.

The nodes in those runs were starved by compilers that ran at idle priority. A kernel with `sched_autogroup` shares its cores between sessions first, and a policy counts only within one.
