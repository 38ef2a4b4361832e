# Where the time goes

The main job at full size, before anything was sped up for 0.7.0. Every figure here is a measurement of `52ac8bea` (0.6.0), from January 2027, and from
one run of each kind. A round is 4 s. Later runs write the same tables by themselves, as [`time.md`](../docs/development/lab.md#where-the-time-goes).

## The method

`scenarios/siege.toml` ran as written on 129 virtual machines with 511 cores. Twelve of the machines had AVX-512. Sixty held five relays each, 45 the
phones, 9 the witnesses, and 14 the authorities, mailboxes and desks. The two runs cost 260 core-hours.

| Run | Its network |
| --- | --- |
| Near | Every machine was 2 ms from every other, and no line was capped |
| Far | Two thirds of the relays were in Europe, a quarter in America and the rest in Asia, with round trips of 20 to 200 ms. From about 405 s to 505 s, the hosts of 75 relays were cut off without a word |

In the far run each host of five relays had 1,250 Mbit/s. That flatters, because one relay could take it all. The machines' traffic went through tunnels,
which used as much processor time as the nodes did.

## How long a slot waited

| In rounds | Near | Far, before the outage | Far, in all |
| --- | --- | --- | --- |
| Typical (p50) | 1.00 | | 1.26 |
| The slowest 1% (p99) | 2.02 | 1.93 in the median round | 13.4 |
| The limit: p50, p99 | 0.66, 0.96 | 0.78, 1.1 | |
| Confirmed | 99.95% | 99.61% | 94.8% |

The limit is an estimate. A slot must wait for its round to close, which takes 0.55 rounds on average and 0.85 at most. Five hops then compute on four
cores each and send their bytes, in 0.11. Far apart, 14 crossings of 35 ms add 0.12.

Neither run kept every promise. Near, one sound relay rested alone. Far, 103 verdicts came late, and two replies were still unshown after 200 s of settling.

## Phases

Rounds from the close until so many cascades had got so far, as the median over the spike's rounds. The far figures are from before the outage.

| Reached | Near: half | 90% | Last | Far: half | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- |
| Hop 2 | 0.09 | 0.16 | 0.31 | 0.12 | 0.21 | 0.34 |
| The exit | 0.28 | 0.48 | 0.73 | 0.37 | 0.61 | 0.85 |
| The last mailbox | 0.33 | 0.53 | 0.77 | 0.44 | 0.69 | 0.89 |
| The exit again | 0.36 | 0.54 | 0.79 | 0.48 | 0.75 | 0.92 |
| The entry again | 0.43 | 0.66 | 0.84 | 0.60 | 0.87 | 1.10 |

So the long tail, from 90% to the last, is 0.18 rounds near and 0.23 far.

## What the machines did

These are the kernel's counters in the near run. They cover the whole spike, and not only the part of each round up to the 90%. The rest of the time went
in waiting for the close, or for the hop before.

| | Computing, of one core | Main thread queued for a core | On disk | Sending |
| --- | --- | --- | --- | --- |
| Relay | 16% | 7% | 1.3% | 71 Mbit/s, which is 29% of the line that it must have. Its host's peaks were five times its mean |
| Replica | 7% | 8% | 7% | |
| Witness | 48% | 4% | 0.8% | 38 Mbit/s |

## Why the last were last

- **More work.** Of the slowest tenth of cascades, 60% had over 11,000 packets, against 27% of all. A repair leaves some cascades with a second lane.
- **Faults.** Near, the kill made 0.07% of the slots wait over 2.5 rounds, and refusals as many again. Far, 4.7% were never accepted.
- **The outage.** In its first minute 64% were confirmed, and 19% in its worst round, while new connections rose to 429,000 a second. The repair took four
  rounds, and yet only 93% were confirmed until the hosts came back.

## What follows

A healthy network is within about twice its limit, and its relays mostly wait. So faster code would gain little. The time is lost in how the servers
coordinate: in uneven loads after a repair, and above all in an outage, where the p99 is twelve times the limit.
