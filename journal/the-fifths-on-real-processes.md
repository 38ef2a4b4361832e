# The fifths on real processes

## The question

Do `push-fifth` and `siege-world-fifth` keep their bounds on real processes, and what gives first? At the last measured costs, their spikes need about 55 cores for gateways and phones alone,
and handshakes come on top. One machine has 32.

**Neither did.** In both, gateways' connections gave first. [Later runs](a-surge-of-wakes.md) found the causes.

## The method

There were 35 virtual machines with 222 cores, at three sites with the scenarios' round trips. Each gateway had a machine of six cores, and could open 20,000 files. Fourteen machines played the phones.
The machines' own tunnels and the lab's lines together took about as much CPU as a gateway did. Each figure is from one run of a release build. The three runs cost 104 core-hours.

| Run | Code | Scenario |
| --- | --- | --- |
| 1 | `637d28fd` | `push-fifth.toml` as written, interrupted 90 s into its settling |
| 2 | With the damping below, and extras held to ⅝ of the room | The same with epochs of 80 s, the spike at 30 s, the outage at 100 s and 170 s in all. So the spike met a network of three lanes |
| 3 | The same | `siege-world-fifth.toml`, interrupted at about 160 s, once it had collapsed |

The code that was kept has run in none of them. It holds extras to ⅞ again.

## `push-fifth`

| | Run 1 | Run 2 | The bound |
| --- | --- | --- | --- |
| `worst_minute` | 55.9% | 78.9% | 99% |
| `outage_minute` | 9.4% | 27.1% | 90% |
| `tips_in_one_wake` | 98.4% | 77.6% | 95% |
| `tips_in_spike` | 30.0% | 37.9% | 70% |
| `batch_packets.p50` | 1,933 | 2,624 | 2,000 |
| `bytes_per_wake.p50` | 40 KB | 34 KB | 60 KB |
| `relay_tb_month` | 2.02 | | 2 |
| New connections a second, in the surge; in the outage | 17,000; 43,000 | 5,100 to 12,000; 23,000 | There are 3,740 wakes |

Run 1 also cut two sound links, and had five late verdicts, all from the lab's traces. It counted the swallowing gateway as crashed at 236 s, though that went on logging. None of these was traced.
It came back by itself once the surge was over. Its counts of lost and unshown messages say nothing, since it was interrupted.

### Where the time went

This is run 1's spike. The limit for a slot's wait is 1.94 rounds at the median, and over half were never answered within their wake. [The lab's manual](../docs/development/lab.md#where-the-time-goes) explains the columns.

| Rounds from the close until a batch is at | Half | 90% | Last | The limit |
| --- | --- | --- | --- | --- |
| Hop 2 | 0.30 | 0.39 | 0.44 | 0.22 |
| The exit | 1.24 | 1.54 | 1.56 | 0.82 |
| The last mailbox | 1.65 | 1.87 | 2.01 | 1.01 |
| The exit again | 1.72 | 1.92 | 2.00 | 1.09 |
| The entry again | 2.68 | 2.96 | 3.07 | 1.40 |

| Role | Computing, of one core | Queued for a core | On disk | Sending | Waiting |
| --- | --- | --- | --- | --- | --- |
| Relay | 5.3% | 1.3% | 0.4% | 17.3 Mbit/s, 35% of its line | 58%, for the close or the hop before |
| Gateway | 152% | 18.9% | 0.0% | 112 Mbit/s | None |
| Witness | 16.4% | 2.5% | 0.8% | 14.5 Mbit/s | 79% |
| A process of phones | 47.4% | 12.1% | 0.0% | 8.2 Mbit/s | 41% |

Of the slowest tenth of batches, 59% met a relay's fault, 46% a mailbox's and 46% a cheat. Of all batches, 16%, 22% and 32% did.

### What collapsed, and the damping

A batch of 3,200 takes over two rounds on 50 Mbit/s, so a wake's second slot is never answered, and yet takes half of the room. Refused and unanswered packets then hedged and rode, each ride on
new connections. Thirty seconds into the surge every gateway was at its 15,000 connections, and closed some, whose phones called again.

These went in together, and were not measured apart:

- Once every cascade is in use, a phone takes no slot or ride that its last answer shows to be too late. That halved the offer, to 11,300 a second.
- It hangs up when it has no more to send, and on its hedges when its home brings a token.
- A slot's rides use its first try's seats and connections. After the entry's own refusal, a ride begins at home.
- It calls no third seat while two say that the entry is silent, and a short run makes no survey for silence.

Before the outage, confirmed packets rose from 3,700 to 5,700 a second to 6,450 to 6,900, and gateways held 7,900 connections. **Holding extras to ⅝ failed.** It assumed the room of 7,000 that the simulator
finds, but real cascades seemed to offer about 4,000. So extras were refused in calm times too.

## `siege-world-fifth`

At 8,000 packets a second, the median wait was 1.3 to 1.4 rounds. At 24,000 it confirmed 1,600 to 7,900 a second, and 70% of all packets were never accepted. Relays were idle: batches came back in 0.52 rounds,
against a limit of 0.30. Each gateway had 42,700 phones for 15,000 connections, and the one that we read closed 5,400 a second. Phones opened up to 79,000 a second.

## What stands in the way

1. **Connections.** A phone whose kept connection was closed pays a handshake, and a slow handshake brings a hedge. The siege needs more descriptors than these machines allow, or several instances for each seat, or phones that don't hedge on a slow handshake.
2. **The way back** takes 0.96 rounds from the exit to the entry, against a limit of 0.31. Our guess is that answers share each line with the next batch.
3. **The room** on real TCP is about 60% of the simulator's, going by what was accepted. We did not read the entries' offers.
4. **The outage.** In run 2 nothing was confirmed for 12 s after the repair, though 25,000 packets were accepted. Our guess is that new exits wait for the two dead witnesses' mailboxes, which puts every answer past its wake.
5. **Widening** from three lanes took 20 s, in a term so short that a draw was near.
