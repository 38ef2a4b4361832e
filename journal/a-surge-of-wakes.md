# What a surge of wakes ran into

## The question

[`push-fifth` missed its bounds](the-fifths-on-real-processes.md), and we had only guesses why. Its surge needs over 32 cores, so each change was tried on the same 35 machines, of 186 to 232 cores in all.
All but the last run were cut down: the surge at 40 s, the outage at 110 s, terms of 220 s, and a development build. Each row is one run, on whatever processors the machines had, and includes the rows above it.

| Run | What changed | Wakes confirmed: a round of the full surge | The outage's minute | Tips in the spike |
| --- | --- | --- | --- | --- |
| 1, 2 | Nothing, with terms of 80 s | It collapsed before the outage | 2%, 1% | 20%, 15% |
| 3 | Gateways' heaps; exits' waits; the lab's traces paced | 86% to 97% | 44% | 35% |
| 4 | Sooner repairs; no late second slot; [phones put off](putting-phones-off.md); [parts that count extras](the-journey.md) | 69% to 95%, with witnesses short of cores | 73% | 38% |
| 5 | Gateways' responses unpaced; steadier parts; 8 cores for each gateway | 95% to 98% | 82% | 37% |
| 6 | `Stopped` allows for a batch's bytes; tokio's hidden queue. As written, in a release build | 99.3% to 99.9% | 85.9% | 51.7% |

A run costs 25 core-hours, so the levers in one row were not run apart. Below is what each did by itself, where a test shows that.

## What we found

| Cause | How we knew | Change | By itself |
| --- | --- | --- | --- |
| All of a gateway's threads shared one heap, and stood still while 700 MB of it was swept. Those settings were made for relays | Its machine's thread was held up all the time, on a fifth of a core, and half of its profile was the allocator | A server with a public port keeps glibc's defaults | Not run alone. At 5,000 connections it was held up 40% of the time before, and 6% after |
| A new exit waited over a round for each dead witness's mailbox, and then for the transit of all its slices in every batch | Exits took 1.7 to 2.5 rounds after the outage | A witness that sends no pongs is down, and a mailbox that is down gets only its own slice's time | A test's longest wait fell from 1.86 rounds to under 1.5 |
| The repair took 7.5 rounds. Relays that had been silent for three rounds were neither live nor gone, so seats waited three more for their offers | The authorities' logs | Four rounds of silence make a relay gone | In a test, the second of two repairs starts within three rounds of the first, where it took four |
| The lab's blackout was inside each process, so its hosts took witnesses' probes and seemed only paused. The simulator's never did | Witnesses still counted 52 relays live, 11 s after 17 fell silent | The lab drops those probes. `partition` keeps the harder case | With the row above, the repair takes 3.5 rounds |
| A wake took its second slot while its first was unanswered, though no answer could come in time | 58,000 packets were offered in a round, for 15,000 wakes | On a loaded network it allows three rounds | 45,000 are offered |
| A gateway called a batch stopped after 0.4 of a round, which is how long a full one takes over a link of 50 Mbit/s | A fifth of accepted packets were rides | It adds the batch's own time | Not run alone |
| The lab traced 1,500 ended wakes' tries a second, each with a download | Gateways read 7 MB a second from relays while they passed nothing on | It traces a batch at a time | |

**Wrong guesses.** We took the gateway's thread to be short of CPU, since `top` showed it at 100%. That was the whole process's figure. We blamed the way back through the relays, which takes 0.6 of a round;
the rest of the 0.96 was the gateways' queue. And terms of 80 s spoilt the first two runs, since no repair or widening may start in a term's last rounds.

**A wrong fix.** We first traced eight tries at a time. Run 6 then had 123,000 still to trace when we stopped it, and three verdicts were late for having waited. It was also stopped 10 s before a pool was due, with 1,880 tips in that.
So it says nothing of silent losses. No sound link was cut.

## Where the time went

This is run 6's spike. A slot waited 4.54 rounds at the median, against a limit of 1.71. That counts the packets that were refused.

| Rounds from the close until a batch is at | Half | 90% | Last | The limit |
| --- | --- | --- | --- | --- |
| Hop 2 | 0.49 | 0.62 | 0.69 | 0.17 |
| The exit | 1.71 | 1.92 | 2.12 | 0.65 |
| The last mailbox | 2.06 | 2.26 | 2.51 | 0.81 |
| The exit again | 2.13 | 2.37 | 2.57 | 0.87 |
| The entry again | 3.05 | 3.54 | 3.68 | 1.11 |

| Role | Computing, of one core | Queued for a core | On disk | Sending | Waiting |
| --- | --- | --- | --- | --- | --- |
| Relay | 8.6% | 4.0% | 0.5% | 18.6 Mbit/s, 37% of its line | 50%, for the close or the hop before |
| Gateway | 132% | 11.5% | 0.0% | 81 Mbit/s | None |
| Witness | 17.3% | 5.6% | 1.4% | 6.2 Mbit/s | 75% |
| A process of phones | 18.9% | 4.2% | 0.0% | 4.0 Mbit/s | 77% |

Of the slowest tenth of batches, 58% met a relay's fault, against 16% of all. The limit is for one part on an empty line with no noise, and a round's two parts share each line with 40% more in noise.

## What stands in the way

1. **The worst minute, 83.6%, is the one before the outage.** A wake counts when it begins, and a journey takes three rounds. So the wakes of the last 18 s meet the outage with their packets on the way: 93%, 63%, 30%, 23% and 37% of
   those rounds' were confirmed. Every earlier round of the full surge had 99.3% or more. With four cascades in five broken, no design gets 99% there unless a journey is so short that a wake can wait out the repair.
2. **The outage's minute, 85.9%,** loses most of its first three rounds, in which one cascade of eleven was left. After the repair it had 98%. Untried: while most cascades are closed, hold the free ride for a round, which by arithmetic is worth five points.
3. **Tips need all three packets.** Ten or eleven cascades take about 43,000 of the 45,000 that are offered, rides and earlier slots included, and seven take 38,000. The network also stayed at three lanes for the surge's first 20 s.
4. **The way out takes 2.6 times its limit.** Parts that close in turn are still untried, at 0.2 to 0.3 of a round.
