# The push at full size

## The question

`push-fifth` now carries its surge. What gives first at five times that, where each gateway has 2½ times as many wakes, and each witness and mailbox five times the packets?
A fifth takes 35 machines, so this needs about 100.

**The gateways do, as the surge nears its top, and phones' retries then hold them down.** The network came back by itself 16 s after the surge.

## The run

This is `push.toml` as written, once, in a release build of `bcfabd2a` without link-time optimisation. It had 104 virtual machines with 796 cores: 8 cores and 20,000 open files for each of the 18 gateways, 4 for each witness,
22 machines for the relays and 43 for the phones. We stopped it at 345 s of 600, so it says nothing of lost messages. With its idle epoch it cost 200 core-hours.

| | Got | The bound |
| --- | --- | --- |
| Wakes confirmed in the 20 s before the surge, at 2,000 a second | 99.8% or more | |
| In the full surge, at 18,700 | 5% to 27% | 99% |
| In the outage's minute | 11.5% | 90% |
| From 16 s after the surge, with 84 relays and two seats still out | 98.9% or more | |
| Tips stored in one wake: in calm; in the surge | 98.1%; 10.3% | 95%; 70% |
| The median batch: in calm; in all | 1,966; 1,885 | 2,000 |
| A wake's bytes; a relay's month | 45 KB; 1.80 TB | 60 KB; 2 TB |

No honest relay was expelled and no link was cut. At most seven honest relays rested at once. There were 44 late verdicts, some after 47 rounds. The lab's traces wait in an overload, and go through the same gateways.

## Where the time went

Over half of the surge's slots were never answered, against a limit of 1.03 rounds.

| Rounds from the close until a batch is at | Half | 90% | Last | The limit |
| --- | --- | --- | --- | --- |
| Hop 2 | 0.11 | 0.16 | 0.23 | 0.06 |
| The exit | 0.50 | 0.69 | 0.86 | 0.24 |
| The last mailbox | 2.01 | 2.44 | 2.77 | 0.30 |
| The entry again | 2.18 | 2.62 | 2.85 | 0.43 |

| Role | Computing, of one core | Queued for a core | On disk | Sending | Waiting |
| --- | --- | --- | --- | --- | --- |
| Relay | 4.5% | 1.8% | 0.4% | 7.4 Mbit/s, 15% of its line | 79%, for the close or the hop before |
| Replica | 2.9% | 1.7% | 3.0% | 4.2 Mbit/s | 92% |
| Gateway | 247% | 35% | 0.1% | 125 Mbit/s | None |
| Witness | 76% | 48% | 3.7% | 21 Mbit/s | None |
| A process of phones | 48% | 16% | 0.0% | 16 Mbit/s | 37% |

The last mailbox was a witness, as far as we can tell: those were overloaded, and replicas were idle. Of the slowest tenth of batches, 48% met a relay's fault, against 17% of all.

## What stands in the way

1. **Connections.** A wake holds one for about 18 s, so a gateway's 18,000 last until about 1,000 wakes a second. The surge brings each 1,040, and 1,170 once one seat swallows. Its host was then three quarters busy, half of that in the lab's tunnels.
2. **A phone with no clock has no limit on its calls.** One that is reset goes on to five seats, then surveys five, and then all nine, again and again. Phones made 550,000 calls a second, or 30 for each wake, and only a quarter ever reached a slot.
   The budget of further seats covers only a slot's tries. One budget for all of a wake's calls would bound this.
3. **Those surveys go to the witnesses' own ports** on the toss of a coin, in case the gateways have moved. So a surge reaches the witnesses, which held up exits by 1.5 rounds. They also ran out of open files, which ended them eleven times, since the lab's wrapper then can't read its own.
   A port stopped counting a connection when it gave it up, and a busy thread closed it much later. It now counts until then, which no large run has tried. A phone that has been reset knows that its gateway is there, and should not look elsewhere.
4. **The width stayed at 24 lanes** for the surge's first 24 s, while expulsions brought one repair after another.

## Two more questions

Does `siege-world-fifth` hold if each seat has four gateways, so that every phone keeps its connection? And does one cascade carry 50,000 a second? Each needs over 50 cores.

**Neither run answers its question,** since these machines were short of processor time. On the one that held the siege's witnesses and its record, the host took 60% to 70% of it.

| Run, on 52 machines in all | Result |
| --- | --- |
| `siege-world-fifth` with `gateways = 4`, four to a machine, stopped after 190 s | About 75% of the spike was confirmed, where one gateway a seat gave 43%. Those machines were 88% busy |
| `one-cascade-full` | It kept up to about 20,000 a second, and confirmed 30% in all. Processes of phones then fell behind their own slots, and two thirds of the packets were never accepted. Relays used half a core |
