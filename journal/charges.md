# Charging relays that obstruct without a lie

## The problem

Sixty relays that signed a drain after each draw, and kept offering themselves, left 19 cascades of 60 in use for ever. A relay that
dropped a slice and signed `Refusal(Restarted)` voided every report against it. Both look exactly like a volunteer's reboot, and
any charge that an enemy can turn on honest relays buys it a larger share of the network.

## How each charge could be turned

[`losing-designs/charges.py`](losing-designs/charges.py) runs 4,000 terms with 100 hostile relays of 300, which never lapse. Each
honest one reboots once a week. The figures are means over the second half.

| Rule | What the enemy does | Honest relays out | Hostile share of places |
| --- | --- | --- | --- |
| **Chosen** | All that it can sign or leave unsaid | 0 | 33.3% |
| No allowance | Nothing | 1.2 | 33.5% |
| A lapse for each term with a refusal | After a reboot, its witness draws a refusal for each of four terms | 2.0 | 33.6% |
| Refusals as late or too large count | Sends its honest successors one late batch a term | 100, the cap | 50% |
| Failed slices count | One mailbox refuses honest exits | 100, the cap | 50% |
| Chosen | Floods 60 relays off the network whenever they come back | 57 | 41% |

The last row is the price of any suspension: a flood of a few rounds keeps a relay out for up to a day. It was so before, without
the three free lapses. The rest we argued on paper, and then tested:

| Way to turn it | What stops it |
| --- | --- |
| One restart leaves a drain, refusals and four reports, which can be shown one document at a time | A charge settles every earlier epoch |
| A drain reaches the reports before the relay is missed, so it is placed again and drains twice | A lapse counts only after two rounds |
| Two liars leave a relay out of their reports | Two honest seats must have missed it too, as for silence |
| Two liars call a rebooting relay's silence a snub | It takes four seats, and an honest witness saw its offers stop |
| A request makes a running relay sign `Restarted` | It signs that only for a round that began before its start, or after a write has failed. The checker fails any run in which an honest relay has more lapses than faults |
| The enemy fills a relay's disk | Batches are bounded. A small disk can still be filled, and that is a lapse |

## Choices

- **Leaving a place is a lapse, with no statement.** The first plan charged only drains, refusals and reports. A relay that just
  stopped offering itself, or an entry that died, would then bring a [repair](repairs.md) for nothing, and each repair is a small chance of a wholly hostile
  cascade. We first charged it only if six reports left the relay out, to be safe. But when two liars withhold theirs, a relay that
  pings just two honest witnesses then loses its place for free. Staying away from a draw is free. So a relay with a bandwidth cap, which used to drain every day, now serves out the term.
- **Who kept offering itself is the witness's word.** We first meant to ask whether the relay is live in the document. But one that
  was down for a minute is live again by the next draw. Its descriptor's date would have shown a restart, and a hostile relay can sign any date.
- **The allowance runs on time, and strikes on service.** A weekly reboot must be safe with any length of term. Strikes that lapsed with
  time would let an obstructor wait them out while suspended.
- **A relay within its allowance keeps its place,** if it is live. Leaving it out would break a working cascade for every quick restart.
  So a relay that drains and stays takes four repairs to remove, once, and one repair each time after that.

## What it gave

These are single simulated runs of the first 24 of `obstruction.toml`'s 72 draws, at `4495604`, made lighter: one newsroom, 24 phones
and none of them real, one loop from each witness and none from relays. No honest relay was charged, and no link was cut.

| Hostile relays | Cascades carrying, mean | The honest alone make | Suspensions of each hostile relay | Largest hostile share of places |
| --- | --- | --- | --- | --- |
| 60 | 42.8 | 48 | 4.9 | 20%, in the first draw |
| 100 | 32.4 | 40 | 4.9 | 33%, in the first draw |

Those draws hold the free lapses and the short suspensions, so they are the worst. The other 48 leave room for only two or three more
suspensions each, which suggests means of about 45.5 and 36.5 over all 72. That is arithmetic, and not a run.
