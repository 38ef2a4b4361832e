# The relay that deals only with witnesses

## The problem

A notice names a link, and a bridge mends a link. Neither helps against a relay that ignores every mate, files a false notice each
round, or as an entry serves no door. It answers every question from a witness, so it is never silent. With `witnesses_only`, a third
of the relays left 1.8 of 12 cascades carrying, and nobody was suspended ([obstruction.md](obstruction.md)).

## The two answers

**Escorts** have since been [deleted](disputes.md), and are in `losing-designs/escorts.patch`. **Its mates name it** is `losing-designs/mates-name-it.patch`. There, each
mate that bridges a link watches for the reply, and names the end that gave none, or that filed a notice for a reply which it had been
passed. A neighbour's notice names too. Witnesses report a relay once all four mates have named it, and escort nothing.

Both ran `scenarios/obstruction-third.toml` with 12 of the 60 relays hostile, two `rotate_keys` seats, 200 phones at 12 packets a second,
24 real phones and four draws. Each figure is one run. The honest relays alone would make 9.6 cascades.

| Behaviour | Escorts: carrying, of 12 | Suspensions | Mates: carrying | Suspensions |
| --- | --- | --- | --- | --- |
| `witnesses_only` | 10.8 | 0 | 5.4 | 13 |
| `false_notice` | 6.8 | 19 | 5.6 | 0 |
| `deaf` | 6.1 | 20 | 5.9 | 14 |
| `keep_answers` | 11.5, and a tip's p99 of 19 slots | 3 | 12.0, and 24 slots | 0 |

These are the first four draws, when suspensions are shortest, so what matters is whether the attack is useless or costly. Under escorts
each is one or the other. Under mates, false notices and kept answers are free for ever. A filer can accuse on the way back, or a second
time, and so never meets four mates that can contradict it; we did not try to close that. Two colluders in a cascade can never be named by
four, and a quarter of cascades hold two when a fifth of the relays are hostile. And four hostile mates can evict an honest fifth.

## Nobody buys a larger share

A vote moves no relay. A report needs four seats, and an honest seat reports only a relay that failed what the seat itself handed it. Two hostile
seats can add their own reports to two honest ones, but nothing that relays, phones or mailboxes do yields those: a relay's turn starts
when it has been handed something that checks, a mailbox can keep the exit only to its own timer, and a packet counts against an entry
only if it is the escort's. So suspensions fall on hostile relays, and the hostile share of those placed can only fall.

## What we got wrong

- **Summoning only the entry.** A hop sent its traffic back the way that the batch came. Its neighbour could hand it the batch
  directly first, and the escort would then hear nothing from an honest relay. Junk did the same, by earning a refusal.
- **Voting on notices.** A notice for a batch that never was costs nothing, and would let a relay step past every seat that it fears.
- **Carrying only batches.** An entry can send empty ones and serve no door. That would lose a fifth of the cascades for nothing.
- **The entry's silence about receipts.** It could learn of all five from hostile hops, and then time out while every turn was brisk.
- **Long messages.** We excused a hop while its bytes were moving. On 2 Mbit/s lines far past their load, a first piece took longer than a
  turn, and an honest entry was reported. A report is now dropped if something long comes from that relay while the report waits.
- **Overload.** That mended one seed, and the next two gave 8 false reports. One slow relay can't be told from a hostile one, so the excuse has to be
  something that a third can't fake. We had asked whether most pings were late in the same round, but a full line delays only some. Asking whether most
  relays have had one late in 16 rounds left no report in eight seeds at 1 to 4 Mbit/s. An enemy that can fill most relays' lines now stops escorts.

## Attacks on it

The same network. `evade` fails under three honest seats, chosen to differ between colluders, and under the hostile ones.

| Behaviour | Hostile | Draws | Carrying | With phones' packets | p99 wait, rounds | A tip's p99, slots | Suspensions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `evade` | 12 | 4 | 10.1 | 9.7 | 2.8 | 11.0 | 2 |
| `evade` | 20 | 4 | 8.7 | 8.5 | 3.9 | 11.0 | 1 |
| `dawdle` | 12 | 4 | 11.9 | 11.5 | 3.5 | 4.7 | 0 |
| `dawdle` | 20 | 2 | 11.9 | 11.5 | 4.3 | 4.5 | 0 |
| `cry_wolf`, at 1.2 uploads a packet | 12 | 4 | 11.1 | 10.7 | 1.0 | 4.5 | 7 |
| `obstruct` | 12 | 16 | 7.4 | 7.2 | 2.7 | 14.1 | 47 |
| The same, once suspects were escorted from their first round | 12 | 16 | 7.6 | 7.4 | 2.4 | 9.2 | 47 |

Three more runs had other sizes, with a packet a second for each cascade. The targets were 44 and 36 of 60 cascades, a p99 wait of 5 rounds under `dawdle`,
and 12 slots for a tip. With a third hostile we miss the second and the last.

| Behaviour | Hostile | Draws | Carrying | As a share of 60 | With phones' packets | p99 wait, rounds | A tip's p99, slots | Suspensions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `obstruct` | 10 of 50 | 72 | 7.41 of 10 | 44.5 | 7.24 | 0.9 | 6.7 | 70 |
| `obstruct` | 15 of 45 | 72 | 5.19 of 9 | 34.6 | 5.03 | 2.9 | 18.3 | 105 |
| `dawdle` | 60 of 300 | 1 | 59.3 of 60 | | 59.3 | 4.4 | 5.5 | 0 |

The run with 45 relays also failed the checker, with one verdict dated ten days late. That is the size of `obstruct`'s lie about the time, and we haven't traced it.

No honest relay was suspended in any run. Evading costs the network less than being away would, so the worst attack is to be suspended as
dearly as possible: `obstruct` spends its three drains, and then fails every seat.

## What is left

- A hop that moves long messages slowly can't be told from a slow line. Every batch is long at the brief's load, so there it is never
  reported. The runs above have only short batches.
- An entry can fail just under 30% of its loops for ever, and so can a hostile escort.
- A relay whose short messages take over a quarter of a round can be reported, unless most relays' do.
- A dawdler makes its entry think the links slow, and so shrinks the room. These runs never fill it.
