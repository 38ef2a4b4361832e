# Keeping floods away from agreement and from real evidence

Authorities hear only from each other and from witnesses, and what a witness passes up is bounded by the number of relays.
So a flood can't lengthen agreement. The harder part is that a real complaint must not wait behind false ones. A false
complaint about a packet that opens can be refuted only by its batch's trail, which is about a megabyte at the design load.

## What we changed

The first version (`cda0cf4`) asked all five relays for every trail, with 16 fetches open at once and one queue for all. Reading
it as an enemy would, we found three ways to starve it, and changed them in `90b86ac`:

- A public request for a trail costs nothing, and competed with complaints. They now have separate budgets.
- A fetch from a cascade with a dead relay held its place for two rounds, so two such cascades could hold all 16.
- "Newest batch first" let an enemy keep asking for the round in progress. The witness's own loops now wait for no turn.

It also asks the entry first, and the others only if that trail isn't whole. A witness received 730 KB for each trail that it
fetched before, and 430 KB after, although the second run's flood was twice as heavy and its batches longer.

The first flood showed two more faults. Relays send their statements with every trail, and these opened needless cases and
were charged to the allowance that their pings and proofs need. And cached trails went to the public with no limit on bytes.

## Measurements

Real processes on one 32-core AMD EPYC, with 30 relays, 9 authorities, 500 ms rounds and 30 s epochs, so each flood is 120 times
as dense as it would be with one-hour epochs. A fifth of the requests are complaints, of several real packets each. One relay drops
1% of packets. Each row is one run of `lanternwire-lab run scenarios/flood-NAME.toml`. The last is `flood-5000.toml` with
`count = 15000` and `duration_s = 70`.

| Flood | Requests a second, sent of planned | Load average before | Median agreement, ms | Bytes to an authority | Phones' p99, rounds | Dropper expelled in |
| --- | --- | --- | --- | --- | --- | --- |
| None | | 58 | 33 | | 1.06 | the next document |
| None | | 60 | 82 | 1.76 MB | 1.20 | the next document |
| 100,000 × 1 | 3,300 of 3,300 | under 20 | 24 | 1.76 MB | 0.95 | the next document |
| 5,000 × 100 | 14,000 of 16,700 | 25 | 41 | 1.74 MB | 1.68 | the next document |
| 15,000 × 100 | 38,000 of 50,000 | 6 | 39 | | 1.64 | the next document |

Other work shared the machine, and the two controls differ by more than any flood does from them. So these runs neither show nor
refute a bound of 1.2 times. What they do show is that an authority receives no more under a flood. In the simulator, which doesn't count CPU,
median agreement was 22 ms without a flood and 22.5 ms under 100,000 × 1.

## Where it gives

At 38,000 requests a second every promise still held. The witness that we looked at turned away about a fifth of its public requests with `Busy`, and 18%
of its loops didn't come back intact. None was damaged; we didn't find out whether entries declined them or they left late. The hostile
processes couldn't send more.

Before the changes above, with a load average over 100, `flood-5000.toml` did break a promise: witnesses that were short of CPU answered their
slices late, exits gave up on them, and 3,567 verdicts named sound links. Opening packets at its own mailbox is the one piece of
work that a witness can't refuse, so that is what we expect to give first.

## On six cores

After the changes in [a-witness-under-load.md](a-witness-under-load.md) (`f9f9b27`, which also has other speed work), we ran
`flood-5000` and `flood-none` in turn with the whole lab on six cores of the same machine. Other work took the share of those cores
that is shown. The first row is from before the changes.

| Run | Other work | Requests sent, of planned | Confirmed | Tries that named a sound link | Median agreement, ms | Dropper expelled in |
| --- | --- | --- | --- | --- | --- | --- |
| `flood-5000` at `abb40e4` | 22% | | 68.3% | 9,679 | 199 | the next document |
| `flood-5000` | 40% | 40% | 97.5% | 448 | 213 | the next document |
| `flood-none` | 56% | | 99.999% | 0 | 173 | the next document |
| `flood-5000` | 13% | 46% | 99.999% | 11 | 148 | the next document |
| `flood-none` | 10% | | 99.998% | 0 | 83 | the next document |
| `flood-5000` | 6% | 45% | 99.98% | 16 | 107 | the next document |
| `flood-none` | 0% | | 99.996% | 0 | 70 | the next document |
| `flood-5000` for 50 s, its flooders on one core and the rest on five | 3% | 38% | 99.998% | 0 | 95 | the next document |
| 15,000 × 100 for 30 s | 2% | 24% | 57.6% | 1,614 | 69 | the one after |

**`flood-5000` still exits 1 there, and agreement takes 1.2 to 1.8 times as long.** In the two quieter runs, exits gave up on two
of witnesses' slices each. Three of those four were in the flood's first 1.5 s, which we take to be before the witnesses had slowed
their other work. Authorities used the same CPU with and without the flood, 11 to 14 s in all, so we think that they wait for a core
and do no more work.

The lab's three flooders are a bottleneck too. They took 135 to 196 s of CPU, up to 1.6 of the six cores, and sent under half of the
plan: about 7,500 of 16,700 requests a second. With three times the clients there are more flooders to take cores from the servers.
They sent about 12,000 a second, and then witnesses' slices were late from the first round and phones gave up on packets. No run
lost a packet in silence.

## On separate machines

Virtual machines of 4 cores, whose tunnels take about 5,000 new connections a second each. The flooders had machines of their own and
sent all 2 million requests of `flood-5000`. Each row is one run unless it says otherwise.

| Commit | Witnesses | Confirmed | Tries that named a sound link |
| --- | --- | --- | --- |
| `28d05f7` | On five machines, with all other servers | 99.999% | 0 |
| `86a7758` | On three machines, and 30 relays on two | Not noted | 16,594 |
| `86a7758`, three runs | On six machines, and the relays on three | 99.8% or more | 1,386, 1,183 and 1,083 |
| `7564f9f`, three runs | One a machine, and the relays on eight | 99.997% or more | 0, 87 and 0 |

The last row has both more machines and a limit on the trails drawn from one cascade (`7ce3977`), so we can't say which helped. Its 87
tries were one batch, for which the second hop missed a receipt. That hop had dropped three messages and neither end had paused. We
didn't find why.

Some runs before `7564f9f` showed agreements of 12 to 24 s. In the logs that we read, the documents had come on time. The timer had started at
an authority's first report, which may be for a repair that no other wants. It now starts again, and no later run showed one.

## The flood scenarios on 0.1.0

Measured on version 0.1.0. The target is agreement at most 1.2 times as long as in `flood-none`. Epochs are 30 s, so each flood is 120 times as
dense as it would be with epochs of an hour. Each pair ran in turn on the same cluster machines, with `--witness-hosts`.

| Scenario | Machines | Hostile requests a second | Median agreement, ms, with and without | |
| --- | --- | --- | --- | --- |
| `flood-100000`, twice | 12 | 3,300 | 37.5 and 30, against 43 | Met |
| `flood-5000`, three pairs | 24 for each | 16,700 | 30 and 24.5, 26.5 and 27.5, 33.5 and 33.5. Over all epochs, 1.13 times | Met |

In each run the dropper was expelled in the next document, as without a flood, and 99.99% of packets were confirmed.
One run of `flood-5000` exits 1: a verdict on one batch named a sound link, for a cause not found.

A witness's link or core gives first. With three witnesses to a cluster machine, `flood-5000` fills their tunnels: exits
give up on witnesses' slices, and a tenth of the tries name a sound link. On six shared cores, 15,000 clients left 58% of
packets confirmed and the dropper was expelled one document late. Neither run lost a packet in silence.
